package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// One validator of four dates its batches as far ahead as the old set allows. The new set has
// announced them all, and its clocks are 4 s slow. In the control they are true.
func TestSlowClocksRevokeNoReceiptThatIsDatedAhead(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, -4 * time.Second} {
		t.Run(fmt.Sprint("skew=", skew), func(t *testing.T) {
			onceSuited(t, func(p *plan) { p.spares, p.relay = 4, false }, func(w *world) bool {
				restartWith := func(n *node, skew time.Duration) { n.kill(); n.skew = skew; n.start() }
				liar := w.nodes[0]
				liar.byzantine = true
				restartWith(liar, 9500*time.Millisecond)
				each(w.nodes[4:], func(n *node) { restartWith(n, skew) })
				w.commitBlocks(3)
				release := w.holdProofs()
				w.commitBlocks(3)
				// The old set has not read of its successors, and so keeps the turns until the deadline.
				each(w.nodes[:4], func(n *node) { n.cutFromAnchor = true })
				w.replaceSet()
				w.awaitReset()
				release()
				each(w.nodes[:4], func(n *node) { n.cutFromAnchor = false; n.askAnchorAgain() })
				if w.model.batch(w.model.forks[0].head.Tip.ID).header.Time < w.now.Add(8*time.Second) {
					return false // the liar had no turn just before the deadline
				}
				w.within(commitLimit, "a fresh batch", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
				w.expectNoneRevoked()
				return true
			})
		})
	}
}

// Half of the old set dies, an honest validator has missed its last blocks, and a liar reports so many of those and serves
// nothing, or only their headers down to a gap. The new set is cold. The honest one reports the earlier blocks, and would serve them.
func TestHiddenLastBlocksRevokeNoEarlierReceipt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		hidden  chain.Height
		headers bool
	}{{1, false}, {2, false}, {7, false}, {12, false}, {12, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			once(t, 0, func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery = 4, 4, 1024 }, func(w *world) {
				liar, holder, joiners := w.nodes[0], w.nodes[1], w.nodes[4:]
				w.commitBlocks(3)
				release := w.holdProofs()
				w.commitBlocks(6)
				holder.kill()
				gap := w.model.head().Tip.Seq + 2
				held := w.model.forks[0].blocks[w.model.head().Height-3]
				w.commitBlocks(9)
				each(joiners, func(n *node) { w.post(n.key, 5*usualStake) })
				each(w.nodes[:4], func(n *node) { w.post(n.key, 0) })
				w.awaitReset()
				var certs []chain.Certificate
				for back := range c.hidden {
					read, _ := liar.process.replica.Report.Certificate(statusOf(liar).HeadHeight - back)
					cert, err := read()
					w.must(err)
					certs = append(certs, *cert)
				}
				each(w.nodes[2:4], (*node).kill)
				z := w.takeOver([]*node{liar}, func() bool { return false })
				w.drop(func(from, to *node, m *wire.Message) bool {
					if from == liar && !z.allowed[m] && m.Status != nil {
						said := &wire.Message{Status: &wire.Status{Fork: 1}, Report: &wire.Report{Fork: 1, Orphans: certs}}
						if c.headers {
							said.Status.Held = certs[0].Header.Tip.Seq
							said.BatchHeaders = slices.DeleteFunc(slices.Clone(m.BatchHeaders), func(h chain.BatchHeader) bool { return h.Seq <= gap })
						}
						z.send(liar, to, said)
					}
					return from == liar && !z.allowed[m]
				})
				release()
				holder.start()
				each(joiners, (*node).start)
				w.within(time.Minute, "a fresh batch", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
				w.expect(held.Tip.Seq > w.model.forks[1].base.Tip.Seq, "the holder has no orphan")
				w.expect(!held.revoked, "the receipts of %s were revoked", describeBlock(held.Header))
			})
		})
	}
}

// A liar with 30% vouches to two joiners, and not to a third that the quorum needs, which replays. Some time later it
// takes its word back, and votes for any fresh batch. Honest holders serve the orphans all along, faster than they were made.
func TestALoanThatIsTakenBackRevokesNoReceipt(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, after := range []time.Duration{5 * time.Second, 15 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint("after=", after), func(t *testing.T) {
			once(t, 0, func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery = 3, 3, 1024 }, func(w *world) {
				c := &coldThird{world: w, warm: w.nodes[:4], joiners: w.nodes[4:]}
				w.commitBlocks(12)
				release := w.holdProofs()
				w.commitBlocks(50)
				for _, change := range [][2]int{{4, 28}, {5, 27}, {6, 10}, {0, 30}, {1, 5}, {2, 0}, {3, 0}} {
					w.expect(w.post(w.nodes[change[0]].key, chain.Stake(change[1])*usualStake), "the anchor refused a stake")
				}
				w.awaitReset()
				release()
				liar, until := c.warm[0], w.now.Add(after)
				z := w.takeOver([]*node{liar}, func() bool { return false })
				began, base := w.now, w.model.checkpoint().Tip.Seq
				w.drop(func(from, to *node, m *wire.Message) bool {
					if b := m.Batch; b != nil && b.Header.Time < began && b.Header.Seq > base {
						if due := began.Add(time.Duration(b.Header.Seq-base) * 600 * time.Millisecond); due > w.now {
							w.at(due, func() { w.transmit(from.process, to, m) })
							return true
						}
					}
					if p := m.Proposal; p != nil && to == liar && p.Header.Fork == 1 && !p.Header.Carrying {
						at, value := p.Vote().Position, p.Header.Hash()
						for _, at.Step = range []chain.Step{chain.Prevote, chain.Precommit} {
							z.vote(c.joiners, at, value)
						}
					}
					if from != liar || z.allowed[m] {
						return false
					}
					if m.Status != nil {
						status := *m.Status
						if status.Held, status.Voting = 0, false; to == c.joiners[2] || w.now > until {
							status.Vouches = nil
						}
						z.send(liar, to, &wire.Message{Status: &status})
					}
					return m.Piece == nil
				})
				each(c.joiners, (*node).start)
				w.runFor(after)
				w.expect(w.model.head().Carrying && !slices.ContainsFunc(c.joiners[:2], func(n *node) bool {
					_, lent := n.process.store.Loan()
					return !lent
				}), "the carry does not rest on two loans")
				c.awaitFreshBatch(anchoringLimit)
				w.expectNoneRevoked()
			})
		})
	}
}
