package server

import (
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
)

func TestAQuorumsTripGoesByRecentWordsOfValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		var d distances
		set := anchor.NewLog(c.Genesis).SetAt(0)
		d.review(set)
		for _, step := range []struct {
			key              int
			trip, rest, want time.Duration
		}{{0, 10, 0, 0}, {1, 70, 0, 0}, {9, 20, 0, 0}, {2, 90, 0, 90}, {3, 1, 0, 70}, {3, time.Hour, 0, 90}, {3, 1, time.Minute, 0}} {
			d.note(c.Key(step.key).Public(), step.trip)
			time.Sleep(step.rest)
			if d.review(set); time.Duration(d.quorum.Load()) != step.want {
				t.Errorf("after %+v it is %d", step, d.quorum.Load())
			}
		}
	})
}
