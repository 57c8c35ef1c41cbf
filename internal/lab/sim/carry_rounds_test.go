package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// The first turn after the fork block is a liar's. It offers a block at once, before reports can have come, and votes for it.
func TestAHostileFirstTurnDoesNotEndTheCarry(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(w *world, m *wire.Message, fresh *chain.Batch){
		"a fresh batch": func(_ *world, m *wire.Message, fresh *chain.Batch) {
			m.Proposal.Header.Tip, m.Proposal.Header.Carrying, m.Proposal.Batch, m.Batch = fresh.Header.Ref(), false, &fresh.Header, fresh
		},
		"a fresh batch as an orphan": func(_ *world, m *wire.Message, fresh *chain.Batch) {
			m.Proposal.Header.Tip, m.Proposal.Batch, m.Batch = fresh.Header.Ref(), &fresh.Header, fresh
		},
		"an idle block that ends it": func(_ *world, m *wire.Message, _ *chain.Batch) { m.Proposal.Header.Carrying = false },
		"an orphan that ends it": func(w *world, m *wire.Message, _ *chain.Batch) {
			m.Proposal.Header.Tip, m.Proposal.Header.Carrying = w.model.decided[slot{0, m.Proposal.Header.Height - 1}].Tip, false
		},
	} {
		for _, c := range []struct {
			cold        int
			reportsLate time.Duration
		}{{4, 0}, {4, 3 * time.Second}, {0, 3 * time.Second}} {
			t.Run(fmt.Sprintf("%s, %d cold, reports %s late", name, c.cold, c.reportsLate), func(t *testing.T) {
				once(t, 0, func(p *plan) { noWallets(p); p.spares, p.lateSpares, p.snapshotEvery = 4, c.cold, 1024 }, func(w *world) {
					w.wallets.stopped = true
					w.commitBlocks(3)
					release := w.holdProofs()
					w.commitBlocks(2)
					old, joiners := w.nodes[:4], w.nodes[4:]
					paid := w.payThrough(old[0], 1, 1)
					w.commitBlocks(3)
					receipt := statusAt(old[0], paid)
					w.expect(receipt.Status == chain.StatusCommitted, "the payment is %s", receipt.Status)
					each(joiners, func(n *node) { w.register(n.key, 5*usualStake) })
					each(old, func(n *node) { w.register(n.key, 0) })
					w.awaitReset()
					release()
					heal := w.drop(func(_, _ *node, m *wire.Message) bool { return m.Report != nil })
					w.after(c.reportsLate, heal)
					each(joiners[:c.cold], (*node).start)

					log := w.anchor.authority.Log()
					parent, _ := log.ForkBlock(1)
					liar := w.nodeOf(w.rota(1, parent.Height+1)[0])
					z := w.takeOver([]*node{liar}, func() bool { return true })
					w.within(commitLimit, "the fork block commits", func() bool { return w.model.head() == parent })
					tip := w.model.batch(parent.Tip.ID).header
					fresh := chain.NewBatch(w.chainID, parent.Tip, w.now, nil, tip.LedgerRoot)
					w.model.bodies[fresh.Header.ID()] = fresh
					m := &wire.Message{Proposal: &wire.Proposal{Header: log.Child(parent, parent.Cursor)}}
					alter(w, m, fresh)
					z.signed(liar, m.Proposal)
					for range 20 {
						each(w.nodesWhere((*node).honest), func(n *node) { z.send(liar, n, m) })
						for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
							z.vote(w.nodesWhere((*node).honest), chain.Position{Fork: 1, Height: parent.Height + 1, Step: step}, m.Proposal.Header.Hash())
						}
						w.runFor(50 * time.Millisecond)
					}
					w.within(commitLimit, "the carry ends", func() bool { return !w.model.head().Carrying })
					w.commitBlocks(1)
					after := statusAt(old[0], paid)
					w.expect(after.Batch == receipt.Batch && after.Status.Paid(), "a committed payment is now %s", after.Status)
				})
			})
		}
	}
}
