package consensus

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func TestStreamingProposerGetsMoreTimeButNoMoreThanAnArrivingBatch(t *testing.T) {
	for round, want := range map[chain.Round]chain.Time{0: 1600, 7: 3200} {
		r := newRig(t)
		r.presence = Streaming
		r.machine.Resume(ballot(round, chain.Propose, noBlock), chain.Ballot{})
		if wake := r.expect(); wake != want {
			t.Fatalf("round %d waits until %d ms, want %d", round, wake, want)
		}
		// Proposing at the last moment earns no second extension.
		r.now, r.valid, r.proposals[round] = want-1, Arriving, blockA
		r.expect()
		r.now = want
		r.expect(ballot(round, chain.Prevote, noBlock))
	}
}

func TestProposerThatStopsStreamingLosesItsExtraTime(t *testing.T) {
	r := newRig(t)
	r.presence, r.now = Streaming, 1200
	r.expect()
	r.presence = Up
	r.expect(ballot(0, chain.Prevote, noBlock))
}
