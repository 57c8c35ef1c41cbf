package prover

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// Every answer takes 4 s, whatever the proof's size. One proof fails in an outage of the anchor.
func TestOpenALateProverStaysAtOneBlockAfterAnOutage(t *testing.T) {
	var p Prover
	p.Failed(1, 1, 4*time.Second)
	for range 100 {
		p.sending = Range{From: p.proved + 1, Limit: p.limit}
		p.Accepted(p.limit, 4*time.Second)
	}
	var wrong error
	if p.limit < 4 {
		wrong = fmt.Errorf("it proves %d of the 4 blocks that commit meanwhile", p.limit)
	}
	openbug.Expect(t, wrong)
}
