package anchor_test

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// carried returns a fork block, a carry, an idle block and a fresh one.
func carried(w *world) []chain.Certificate {
	w.register(0, 100)
	w.endEpochs(2)
	fork := w.forkBlock()
	carry := w.log.Child(fork, fork.Cursor)
	carry.Tip = chain.BatchRef{ID: chain.Hash{1}, Seq: fork.Tip.Seq + 20}
	idle := w.log.Child(carry, fork.Cursor)
	return append([]chain.Certificate{w.Commit(w.log, fork), w.Commit(w.log, carry), w.Commit(w.log, idle)}, w.Run(w.log, idle, fork.Cursor, 1)...)
}

func TestCarryIsAnchoredOnlyWithAQuorumsCustody(t *testing.T) {
	w := newWorld(t, 4, 8)
	run := carried(w)
	carry := run[1].Header
	all := w.Custodians(w.log, carry)
	withThird := func(third anchor.Custodian) []anchor.Custodian { return append(slices.Clone(all[:2]), third) }
	signed := func(key int, block chain.Header) anchor.Custodian {
		return anchor.Custodian{Key: w.Key(key).Public(), Custody: anchor.SignCustody(w.ID, w.Key(key), block)}
	}
	raised := w.Custodians(w.log, run[0].Header)[2]
	raised.Height = carry.Height
	otherFork := carry
	otherFork.Fork--
	const few, bad = "no more than two-thirds", "is bad"
	for name, c := range map[string]struct {
		custodians []anchor.Custodian
		reason     string
	}{
		"none":                {nil, few},
		"half":                {all[:2], few},
		"one counted twice":   {withThird(all[0]), few},
		"an outsider":         {withThird(signed(7, carry)), few},
		"an earlier block":    {withThird(w.Custodians(w.log, run[0].Header)[2]), few},
		"a raised height":     {withThird(raised), bad},
		"another fork's word": {withThird(w.Custodians(w.log, otherFork)[2]), bad},
	} {
		t.Run(name, func(t *testing.T) {
			for end := 2; end <= len(run); end++ {
				wantError(t, w.authority.Direct().Prove(w.now, run[:end], c.custodians...), c.reason)
			}
		})
	}

	w.accepts(run[0])
	wantError(t, w.authority.Direct().Prove(w.now, run), few)
	w.must(w.authority.Direct().Prove(w.now, run[:2], withThird(w.Custodians(w.log, run[3].Header)[2])...))
	w.accepts(run...) // the carry is anchored, so the rest needs nobody's word
}
