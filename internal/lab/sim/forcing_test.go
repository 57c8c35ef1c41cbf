package sim

import "testing"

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
