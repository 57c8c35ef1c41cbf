package sim

import (
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
)

// A deposit opens the payee of a revoked payment that had opened it. Honest turns are lost until a liar has tried to make that deposit with no census.
func TestACensusComesBeforeANewForksFirstDeposit(t *testing.T) {
	t.Parallel()
	playWithEscrow(t, 2, func(p *plan) { p.spares = 4; noWallets(p) }, func(w *world, _ *anchorGroup) {
		w.wallets.stopped = true
		w.changeRules(chain.Settings{"opening_fee": "2", "suspend_after": "0s"}) // the liar signs twice, and its listing would miss a deadline
		w.within(anchoringLimit, "the fee is final", func() bool { return w.model.batch(w.model.checkpoint().Tip.ID).rules.OpeningFee > 0 })
		release, payee := w.holdProofs(), chain.Key(w.dice.hash())
		w.commitBlocks(2)
		each(w.nodes[4:], (*node).kill)
		gift := w.signPayment(1, chain.Payment{To: payee, Amount: 1, Expires: w.now.Add(longLife).Seconds()})
		w.nodes[0].process.submit(gift)
		w.within(commitLimit, "the gift commits", func() bool { return w.hasCommitted(gift) })
		old := w.resetWithoutHolders(func() {})
		release()
		w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
		w.expect(!w.hasCommitted(gift), "the gift was carried")

		var lie *wire.Proposal
		liar, before := w.nodes[4], w.movedAtHead()
		liars := w.takeOver([]*node{liar}, func() bool { return false })
		skipCensus := rival(func(f forger, p *wire.Proposal) *chain.Batch {
			tip := f.parent(p).Tip
			if p.Instalment = nil; !f.stock(tip.ID) {
				return nil
			}
			f.forge.FollowEscrow(w.anchor.authority.Log().Escrow())
			return must.Get(f.forge.BuildMovements(tip, 0, w.now))
		})
		heal := w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Proposal == nil || m.Proposal.Instalment == nil {
				return false
			}
			if forged := *m; from == liar && skipCensus(liars.as(liar), &forged) {
				lie = forged.Proposal
				liars.send(liar, to, &forged)
			}
			return true
		})
		w.deposit(api.Deposit{ID: "first", To: payee, Amount: 5})
		w.within(anchoringLimit, "the liar proposes the deposit", func() bool { return lie != nil })
		w.runFor(commitLimit)
		w.expect(w.movedAtHead() == before, "the deposit was made with no census")
		heal()
		w.within(anchoringLimit, "the deposit commits", func() bool { return w.movedAtHead() > before })

		each(old, (*node).start)
		w.within(settlementLimit, "the gift is back", func() bool { return w.hasCommitted(gift) })
		at, _ := gift.placeIn(w.model.batch(w.model.head().Tip.ID))
		w.expect(at.batch.body.Result(at.index) == chain.PaidOpening, "it has not paid the opening fee again")
	})
}
