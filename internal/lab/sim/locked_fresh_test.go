package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

// deserters are two liars who stop voting at the first fresh batch that is proposed once they are armed.
type deserters struct {
	armed bool
	// height is that batch's, and locked says that an honest validator has precommitted one there.
	height chain.Height
	locked bool
}

// desert makes deserters of two warm validators. With lock they prevote until an honest validator has locked.
// Their messages also go through hide, which may change one, or return true to lose it.
func (c *coldThird) desert(lock bool, hide func(to *node, m *wire.Message) bool) *deserters {
	d, fresh := &deserters{}, map[chain.Hash]bool{}
	precommitsFresh := func(v chain.Vote) bool { return v.Step == chain.Precommit && fresh[v.Value] }
	withheld := func(v chain.Vote) bool { return v.Height >= d.height && (!lock || d.locked || v.Step != chain.Prevote) }
	z := c.takeOver(c.warm[:2], func() bool { return false })
	c.drop(func(from, to *node, m *wire.Message) bool {
		if p := m.Proposal; d.armed && p != nil && p.Header.Fork == 1 && p.Batch != nil {
			d.height, fresh[p.Header.Hash()] = cmp.Or(d.height, p.Header.Height), true
		}
		if from.honest() {
			precommits := slices.ContainsFunc(m.Votes, precommitsFresh)
			d.locked = d.locked || precommits
			return precommits && to.byzantine // or the liars' own nodes would commit it
		}
		if z.allowed[m] {
			return false
		}
		changed := *m
		if d.height > 0 {
			changed.Commits, changed.Valid, changed.Proposal = nil, nil, nil // those would show their withheld votes
			changed.Votes = slices.DeleteFunc(slices.Clone(m.Votes), withheld)
		}
		if !hide(to, &changed) {
			z.send(from, to, &changed)
		}
		return true
	})
	return d
}

// Two liars of seven vouch to two joiners, and not to the third, which must then replay the orphans. They help the carry
// to commit, and the others to lock on the batch after it, which the third can't check yet. In the control nobody locks.
func TestALockedFreshBatchWaitsForNoReplay(t *testing.T) {
	t.Parallel()
	for _, lock := range []bool{false, true} {
		t.Run(fmt.Sprint("lock=", lock), func(t *testing.T) {
			once(t, 0, fullBatches, func(w *world) {
				c := w.coldThirdAfterFullBatches(50)
				var d *deserters
				d = c.desert(lock, func(to *node, m *wire.Message) bool {
					if m.Status == nil {
						return false
					}
					m.Status = new(*m.Status)
					if to == c.joiners[2] {
						m.Status.Vouches = nil
					}
					if d.locked || (d.height > 0 && !lock) {
						m.Status.Held = 0 // so that proposers turn to idle blocks
					}
					return false
				})
				d.armed = true
				each(c.joiners, (*node).start)
				gap := longestGap(w, 30*time.Second, func() chain.Height { return statusOf(c.warm[3]).HeadHeight })
				t.Logf("the longest gap was %s", gap)
				w.expect(d.locked || !lock, "nobody locked on a fresh batch")
				w.expect(gap <= commitLimit, "no block came for %s", gap)
				w.within(anchoringLimit, "a fresh batch anchors", func() bool { return w.model.checkpoint().Fork == 1 && !w.model.checkpoint().Carrying })
				w.expectNoneRevoked()
			})
		})
	}
}

// While the honest holders are away, two liars help the joiners to lock on a fresh batch. The holders come back with
// empty data, so they can never check it. Without the lock, the liars' claims to hold the ledger keep blocks rare.
func TestALockedFreshBatchOnALostCarryBringsARenewal(t *testing.T) {
	t.Parallel()
	for _, lock := range []bool{false, true} {
		t.Run(fmt.Sprint("lock=", lock), func(t *testing.T) {
			onceSuited(t, slowToReplay, func(w *world) bool {
				c := w.coldThirdAfter(10, usualStake)
				base := w.model.checkpoint().Tip.Seq
				isOrphan := func(m *wire.Message) bool {
					return m.Batch != nil && m.Batch.Header.Seq > base && m.Batch.Header.Seq <= c.tip.Seq
				}
				d := c.desert(lock, func(_ *node, m *wire.Message) bool { return isOrphan(m) })
				heal := w.drop(func(_, _ *node, m *wire.Message) bool { return isOrphan(m) })
				each(c.joiners, (*node).start)
				c.awaitFreshBatch(coldThirdWait)
				each(c.warm[2:], (*node).kill)
				heal()
				w.runFor(2 * time.Second)
				d.armed = true
				w.runFor(3 * time.Second)
				if d.height == 0 || d.locked != lock {
					return false // the turns went to liars, or to the holders that are away
				}
				each(c.warm[2:], func(n *node) {
					n.replaceDisks(disk.NewMemory(), n.signerDisk)
					n.start()
				})
				began := w.now
				w.within(anchoringLimit, "a fresh batch anchors", func() bool { return w.model.checkpoint().Fork == 2 && !w.model.checkpoint().Carrying })
				t.Logf("a fresh batch anchored after %s", w.now.Sub(began))
				return true
			})
		})
	}
}
