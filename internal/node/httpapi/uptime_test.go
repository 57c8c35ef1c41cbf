package httpapi

import (
	"maps"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica"
)

func TestUptimesCoverTheLastDay(t *testing.T) {
	steady, flaky, hidden, suspended := chain.Key{1}, chain.Key{2}, chain.Key{3}, chain.Key{4}
	set := Validators{Candidates: []replica.Candidate{{Key: flaky, Able: true}, {Key: suspended}}, Validators: []Validator{
		{Voter: replica.Voter{Key: flaky}}, {Voter: replica.Voter{Key: steady}, Voting: true},
		{Voter: replica.Voter{Key: hidden, OutOfSight: true}}, {Voter: replica.Voter{Key: chain.Keyless, Keyless: true}},
	}}
	var u uptimes
	want := func(after time.Duration, shares map[chain.Key]float64) {
		t.Helper()
		for range after / uptimeEvery {
			u.sample(&set)
		}
		if got := u.sums(); !maps.EqualFunc(got, shares, func(u Uptime, share float64) bool { return u.Share() == share }) {
			t.Errorf("got %v, want %v", got, shares)
		}
	}
	want(time.Hour, map[chain.Key]float64{steady: 1, flaky: 0, suspended: 0})
	set.Validators[0].Voting, set.Candidates[1].Able = true, true
	want(3*time.Hour, map[chain.Key]float64{steady: 1, flaky: 0.75, suspended: 0.75})
	set.Candidates = nil
	want(21*time.Hour, map[chain.Key]float64{steady: 1, flaky: 1})
}
