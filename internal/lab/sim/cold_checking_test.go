package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A faulty proposer offers a true carry block, with its batch inline, to joiners that are still fetching a
// snapshot. They can verify the batch but not execute it, so they must not wait as if their cores were at work.
// No key is ground: the proposer is simply first.
func TestColdNodesWaitOutABatchTheyCannotExecute(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, inline := range []bool{false, true} {
		t.Run(map[bool]string{false: "control, no body", true: "body inline"}[inline], func(t *testing.T) {
			shape := func(p *plan) { p.spares, p.lateSpares, p.extraWallets, p.paymentGap = 3, 3, 4000, 100*time.Millisecond }
			onceSuited(t, shape, func(w *world) (suited bool) {
				w.commitBlocks(24)
				joiners := w.nodes[4:]
				release := w.holdProofs()
				w.commitBlocks(20)
				each(joiners, func(n *node) { w.register(n.key, usualStake) })
				orphan := w.model.batch(w.model.decided[slot{0, w.model.checkpoint().Height + 1}].Tip.ID)
				if orphan.header.Count == 0 {
					return false
				}
				w.awaitReset()
				leader := w.nodeOf(w.rota(1, w.model.checkpoint().Height+2)[0])
				if leader.unborn {
					return false
				}
				z := w.takeOver([]*node{leader}, func() bool { return false })
				w.drop(func(from, to *node, m *wire.Message) bool {
					if m.Piece != nil && !z.allowed[m] { // the snapshot takes 16 s, as 4 million accounts do at 100 Mbit/s
						w.after(time.Second, func() { to.process.receive(from.id, m) })
						return true
					}
					return from == leader && !z.allowed[m] && m.Proposal != nil && m.Proposal.Header.Fork == 1
				})
				release()
				began := w.now
				each(joiners, (*node).start)
				w.within(commitLimit, "the fork block", func() bool { return w.model.head().Fork == 1 })
				forkBlock := w.model.head()
				w.runFor(1200 * time.Millisecond)

				p := &wire.Proposal{Header: w.anchor.authority.Log().Child(forkBlock, forkBlock.Cursor), Batch: &orphan.header}
				p.Header.Tip = orphan.header.Ref()
				m := &wire.Message{Proposal: z.signed(leader, p)}
				if inline {
					m.Batch = &chain.Batch{Header: orphan.header, Body: orphan.body.Body}
				}
				each(w.nodes, func(n *node) { z.send(leader, n, m) })
				w.runUntil(time.Minute, func() bool { return w.model.head() != forkBlock })
				if wait := w.now.Sub(began); wait > commitLimit {
					t.Errorf("the first block after the fork block took %s", wait)
				}
				return true
			})
		})
	}
}
