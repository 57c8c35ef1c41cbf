package sim

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// Movements go ahead of the replay, and the final balance still has what the revoked payment had spent.
func TestAForcedWithdrawalNeverTakesWhatARevokedPaymentHadSpent(t *testing.T) {
	t.Parallel()
	playWithEscrow(t, 2, func(p *plan) { p.spares = 4; noWallets(p) }, func(w *world, _ *anchorGroup) {
		w.wallets.stopped = true
		w.commitDeposit(0, 1000)
		w.demandBalancedBooks()
		release := w.holdProofs()
		w.commitBlocks(2)
		each(w.nodes[4:], (*node).kill)
		pay := w.commitWithdrawal(0, 900, 0)
		before := w.movedAtHead()
		w.postForce(w.signForce(pay.From, "the same money", 900))
		w.within(commitLimit, "the forced withdrawal commits", func() bool { return w.movedAtHead() > before })
		w.commitBlocks(1)
		old := w.resetWithoutHolders(func() {})
		release()
		w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
		each(old, (*node).start)
		w.within(settlementLimit, "the payment is back, and pays", func() bool { return w.model.withdrawnTo(pay.From) == 900 })
		w.expect(w.counts["forced: paid false, stale true"] > 0 && w.counts["forced: paid true, stale false"] == 0, "the forced withdrawal has not yielded")
	})
}

// Honest turns are lost until the liar has had its own. The ledger takes its batch, so only the voters can stop it.
func TestNoProposerFailsAForcedWithdrawalForAResetThatNeverCame(t *testing.T) {
	t.Parallel()
	playWithEscrow(t, 2, noWallets, func(w *world, _ *anchorGroup) {
		w.wallets.stopped = true
		w.changeRules(chain.Settings{"suspend_after": "0s"})
		liar := w.nodes[0]
		liars := w.takeOver([]*node{liar}, func() bool { return false })
		misfork := rival(func(f forger, p *wire.Proposal) *chain.Batch {
			if tip := f.parent(p).Tip; f.stock(tip.ID) {
				return f.misforkedOn(tip)
			}
			return nil
		})
		var lie *wire.Proposal
		force := w.signForce(w.wallets.keys[1].Public(), "out", 1)
		w.postForce(force)
		heal := w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Proposal == nil || m.Proposal == lie || w.model.money.confirmed < 2 {
				return false
			}
			if forged := *m; from == liar && misfork(liars.as(liar), &forged) {
				lie = forged.Proposal
				liars.send(liar, to, &forged)
			}
			return true
		})
		w.within(anchoringLimit, "the liar proposes", func() bool { return lie != nil })
		w.runFor(commitLimit)
		heal()
		w.within(anchoringLimit, "the withdrawal pays", func() bool { return w.model.withdrawnTo(force.To) == 1 })
	})
}
