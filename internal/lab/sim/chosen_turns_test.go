package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// replaceProposals has a liar send what forge returns in place of each of its proposals for the next height.
func (z *puppets) replaceProposals(liar *node, forge func(*wire.Proposal) *wire.Message) {
	forged := map[chain.Position]*wire.Message{}
	z.w.drop(func(from, to *node, m *wire.Message) bool {
		if from != liar || z.allowed[m] || m.Proposal == nil || m.Proposal.Header.Height != z.w.model.head().Height+1 {
			return false
		}
		at := m.Proposal.Vote().Position
		if z.w.rotaAfter(z.w.model.head()).Proposer(at.Round) != liar.id {
			return false
		}
		if forged[at] == nil {
			forged[at] = forge(m.Proposal)
			z.signed(liar, forged[at].Proposal)
		}
		z.send(liar, to, forged[at])
		return true
	})
}

// No key enters the draw, but each registration does. Before each of its turns a liar with a quarter of
// the stake registers many times, and then includes as many as give it the longest run of turns.
func TestLiarThatPicksAmongItsRegistrationsDoesNotKeepTheTurns(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { p.epoch, p.paymentGap = time.Hour, 5*time.Second }, func(w *world) {
		w.commitBlocks(2)
		liar, log, picked := w.nodes[0], w.anchor.authority.Log(), 0
		w.takeOver([]*node{liar}, func() bool { return false }).replaceProposals(liar, func(p *wire.Proposal) *wire.Message {
			head := w.model.head()
			best, longest := head.Cursor, chain.Height(0)
			for cursor := head.Cursor; cursor <= log.Registrations(); cursor++ {
				var run chain.Height
				for log.Rota(0, cursor, head.Height+2+run)[0] == liar.id {
					run++
				}
				if run > longest {
					best, longest = cursor, run
				}
			}
			if best > head.Cursor {
				picked++
			}
			return &wire.Message{Proposal: &wire.Proposal{Header: log.Child(head, best), Round: p.Round}}
		})
		const blocks = 120
		opened := 0
		for range blocks {
			head := w.model.head()
			if log.Rota(0, head.Cursor, head.Height+1)[0] == liar.id {
				opened++
				for i := range chain.Stake(24) {
					w.expect(w.register(liar.key, usualStake+i%2), "the anchor refused a registration")
				}
			}
			w.commitBlocks(1)
		}
		w.expect(picked > 0, "the liar never picked a cursor")
		w.expect(opened < blocks/2, "the liar opened %d of %d heights", opened, blocks)
	})
}

// A liar with a quarter of the stake need grind nothing if the honest proposals that would carry are lost. Idle
// blocks then commit for far longer than all the carry's waits, and the liar offers a respend in each of its turns.
func TestIdleBlocksDoNotRunOutTheCarry(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { p.paymentGap, p.snapshotEvery = 24*time.Hour, 1024 }, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		paid, respend := w.twoSpends()
		liar, honest, offered := w.nodes[0], w.nodes[1], 0
		honest.process.submit(paid)
		w.commitBlocks(3)
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.awaitReset()
		release()

		base := w.model.current().base
		heal := w.drop(func(from, _ *node, m *wire.Message) bool {
			return from != liar && m.Proposal != nil && m.Proposal.Header.Carrying && m.Proposal.Header.Tip != base.Tip
		})
		z := w.takeOver([]*node{liar}, func() bool { return false })
		z.replaceProposals(liar, func(own *wire.Proposal) *wire.Message {
			head := w.model.head()
			p := &wire.Proposal{Header: w.anchor.authority.Log().Child(head, head.Cursor), Round: own.Round}
			batch := z.as(liar).freshBatch(p, []chain.Payment{respend.Payment})
			w.model.bodies[batch.Header.ID()] = batch
			p.Header.Tip, p.Header.Carrying, p.Batch = batch.Header.Ref(), false, &batch.Header
			offered++
			return &wire.Message{Proposal: p, Batch: batch}
		})
		w.runFor(2 * time.Minute)
		w.expect(w.model.head().Height > base.Height+40 && offered > 10, "%d respends were offered, up to height %d", offered, w.model.head().Height)
		heal()
		w.within(time.Minute, "the payment is paid again", func() bool { return statusAt(honest, paid).Status.Paid() })
		w.expectNoneRevoked()
	})
}
