package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// fullBatches take 0.4 s each to replay. Only a check of over smallCheck signatures makes a node wait.
func fullBatches(p *plan) {
	noWallets(p)
	p.spares, p.lateSpares, p.snapshotEvery = 3, 3, 1024
	p.maxBatch, p.rich, p.extraWallets, p.signatureTime = 200, true, 1, 2*time.Millisecond
}

func (w *world) coldThirdAfterFullBatches(blocks int) *coldThird {
	const anchored = 12
	for i := range blocks {
		w.after(time.Duration(anchored+i)*time.Second, func() {
			for k := range w.plan.maxBatch {
				w.nodes[3].process.submit(w.smallPayment(payingWallets, uint64(i*w.plan.maxBatch+k)))
			}
		})
	}
	return w.coldThirdAfter(blocks, usualStake)
}

func TestColdThirdWaitsForNoReplayOfFullBatches(t *testing.T) {
	t.Parallel()
	once(t, 0, fullBatches, func(w *world) {
		c := w.coldThirdAfterFullBatches(50)
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(coldThirdWait)
		w.within(anchoringLimit, "the carry anchors", func() bool { return w.model.checkpoint().Fork == 1 && !w.model.checkpoint().Carrying })
		w.expectNoneRevoked()
	})
}

// Two liars of seven vouch to two joiners, and not to the third, which must then replay the orphans. They help the others
// to lock on the carry, and then stop voting and vouching. No other block can commit, and this one needs every joiner.
// In the control they never vote, so nobody locks, and idle blocks commit during the replay.
func TestALockedCarryWaitsForNoReplay(t *testing.T) {
	t.Parallel()
	for _, lock := range []bool{false, true} {
		t.Run(fmt.Sprint("lock=", lock), func(t *testing.T) {
			once(t, 0, fullBatches, func(w *world) {
				c := w.coldThirdAfterFullBatches(50)
				var carry chain.Hash
				locked := false
				precommitsCarry := func(v chain.Vote) bool { return v.Step == chain.Precommit && v.Value == carry && !carry.IsZero() }
				w.drop(func(from, _ *node, m *wire.Message) bool {
					if m.Proposal != nil && m.Proposal.Header.Fork == 1 && m.Proposal.Header.Tip == c.tip && !locked {
						carry = m.Proposal.Header.Hash()
					}
					locked = locked || (from.honest() && slices.ContainsFunc(m.Votes, precommitsCarry))
					return false
				})
				z := w.takeOver(c.warm[:2], func() bool { return false })
				w.drop(func(from, to *node, m *wire.Message) bool {
					if !from.byzantine || z.allowed[m] {
						return false
					}
					changed := *m
					changed.Commits, changed.Valid, changed.Proposal = nil, nil, nil // those would show their withheld votes
					changed.Votes = slices.DeleteFunc(slices.Clone(m.Votes), func(v chain.Vote) bool { return !lock || locked || v.Step != chain.Prevote })
					if m.Status != nil && (locked || to == c.joiners[2]) {
						changed.Status = new(*m.Status)
						changed.Status.Vouches = nil
					}
					z.send(from, to, &changed)
					return true
				})
				w.drop(func(_, to *node, m *wire.Message) bool {
					return to.byzantine && slices.ContainsFunc(m.Votes, precommitsCarry)
				})
				each(c.joiners, (*node).start)
				gap := longestGap(w, 30*time.Second, w.model.head)
				t.Logf("the longest gap was %s", gap)
				w.expect(locked || !lock, "nobody locked on the carry")
				w.expect(gap <= commitLimit, "no block came for %s", gap)
				c.awaitFreshBatch(time.Minute)
				w.expectNoneRevoked()
			})
		})
	}
}
