package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// payUnder has a payment commit after a change of the ledger's rules.
func (w *world) payUnder(set chain.Settings, nonce uint64) *payment {
	w.changeRules(set)
	w.awaitLedgerRules()
	pay := w.smallPayment(payingWallets, nonce)
	w.nodes[0].process.submit(pay)
	w.within(commitLimit, "a payment commits", func() bool { return w.hasCommitted(pay) })
	w.commitBlocks(1)
	return pay
}

func (w *world) expectFee(n *node, pay *payment, fee uint64) {
	w.within(commitLimit, "a node gives the payment's fee", func() bool {
		receipt, _ := n.process.askReceipt(pay)
		return receipt.Status.Paid() && receipt.Fee == fee
	})
}

func TestACarryKeepsAChangeAndTheFeesOnEachSide(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 1, func(p *plan) { noWallets(p); p.extraWallets = 1 }, func(w *world, _ *anchorGroup) {
		w.wallets.stopped = true
		release := w.holdProofs()
		before, after := w.payUnder(nil, 0), w.payUnder(chain.Settings{"fee": "3"}, 1)
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.awaitReset()
		release()
		w.finalizeBlock()
		w.expectFee(w.nodes[0], before, 1)
		w.expectFee(w.nodes[0], after, 3)
		w.expectNoneRevoked()
	})
}

func TestACutThatAResetDiscardsIsMadeAgainBeforeAnyPayment(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 1, func(p *plan) { p.spares, p.extraWallets = 4, 1; noWallets(p) }, func(w *world, _ *anchorGroup) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		each(w.nodes[4:], (*node).kill)
		left := w.now
		pay := w.payUnder(chain.Settings{"fee": "0", "max_batch": "3"}, 0)
		old := w.resetWithoutHolders(func() {})
		release()
		w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
		before := w.model.batch(w.model.head().Tip.ID)
		for before.rules.Fee == 0 {
			before = before.parent
		}
		w.expect(before.header.Time <= left, "the fork made batch %d at the old fee", before.header.Seq)
		each(old, (*node).start)
		w.within(settlementLimit, "the payment is re-included", func() bool { return w.hasCommitted(pay) })
		w.expectFee(w.nodes[4], pay, 0)
	})
}

func TestANodeThatMeetsAChangeBeforeItsLogHasItGoesOn(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 1, func(p *plan) { p.epoch, p.relay = time.Hour, false }, func(w *world, _ *anchorGroup) {
		behind := w.nodes[3]
		behind.cutFromAnchor = true
		w.changeRules(chain.Settings{"fee": "2"})
		w.awaitLedgerRules()
		w.commitBlocks(3)
		w.expect(behind.process.store.HeadRules().Fee == 1, "it made a change that its log lacks")
		behind.cutFromAnchor = false
		w.within(commitLimit, "it makes the change", func() bool { return behind.process.store.HeadRules().Fee == 2 })
		w.expect(behind.process.store.HasBody(w.model.batch(w.model.head().Tip.ID).changedBy), "it skipped the batch by a snapshot")
	})
}

func TestAChangeTakesNoTurnFromPayments(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 3, 1, func(p *plan) { p.epoch = time.Hour }, func(w *world, _ *anchorGroup) {
		w.commitBlocks(2)
		from := w.model.batch(w.model.head().Tip.ID).header
		w.changeRules(chain.Settings{"fee": "2"})
		w.awaitLedgerRules()
		w.commitBlocks(3)
		until := w.model.batch(w.model.head().Tip.ID).header
		seconds := until.Time.Seconds() - from.Time.Seconds()
		w.expect(until.Seq-from.Seq == seconds+1, "%d s and a change brought %d batches", seconds, until.Seq-from.Seq)
	})
}
