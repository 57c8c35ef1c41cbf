package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/proposals"
)

// feignRush has liars show each coming proposer, and it alone, a part full of junk for a round of theirs that never comes.
func (w *world) feignRush(liars []*node, spared *node) {
	spelled, _ := liars[0].process.store.Pack(nil, make([]chain.Payment, 2100), 0)
	var seen chain.Height
	w.drop(func(from, _ *node, m *wire.Message) bool {
		if len(m.Votes) == 0 || m.Votes[0].Height <= seen || !slices.Contains(liars, from) {
			return false
		}
		seen = m.Votes[0].Height
		turns := &from.process.replica.Height
		victim := w.nodeOf(turns.ProposerAt(seen+1, 0))
		for _, height := range []chain.Height{seen + 1, seen, seen + 2} {
			for round := chain.Round(1); round <= proposals.RoundsAhead && !slices.Contains(liars, victim) && victim != spared; round++ {
				if liar := w.nodeOf(turns.ProposerAt(height, round)); slices.Contains(liars, liar) {
					step := &pack.Step{Parent: w.model.head().Tip, Spelled: spelled}
					part, shards := w.signPart(liar, height, 0, step.Encode(), 1)
					part.Round = round
					part.Signature = liar.key.Sign(part.Claim(w.chainID).Digest)
					w.after(0, func() { w.transmit(liar.process, victim, &wire.Message{Part: part, Shard: &shards[0]}) })
					return false
				}
			}
		}
		return false
	})
}

// With no such parts the wait is 280 ms.
func TestLiarsCannotFeignARushToHaveOffersDropped(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	play(t, 3, acrossSites(30, false), func(w *world) {
		door := len(w.nodes) - 1
		d := w.beginDay(w.nodes[:door])
		d.crowd.swapped = 0
		began := w.now
		w.feignRush(w.nodes[:9], w.nodes[door])
		w.runFor(3 * time.Second)
		end := w.now
		d.crowd.offer(0, time.Second)
		wait := d.crowd.wait(0.99, began, end)
		w.expect(wait <= 330*time.Millisecond, "payments waited %s", wait)
		d.crowd.stopped = true
	})
}
