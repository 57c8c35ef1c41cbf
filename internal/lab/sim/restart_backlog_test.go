package sim

import (
	"testing"
	"time"
)

func TestARestartThatForgotNoVoidWaitsForNoNotices(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { noWallets(p); p.validators, p.epoch = 7, 10*time.Minute }, func(w *world) {
		w.commitBlocks(6)
		each(w.nodes, (*node).kill)
		each(w.nodes[1:], (*node).start)
		n, payer := w.nodes[1], w.wallets.keys[1].Public()
		w.within(commitLimit, "a ready node", n.process.answers)
		nonce := w.headAccount(payer).Nonce
		n.process.post(w.newPaymentFor(1, nonce, longLife))
		w.within(2*time.Second, "a nonce payment commits, with one validator absent", func() bool { return w.headAccount(payer).Nonce > nonce })
	})
}

// Checking the backlog takes each node seconds, which must not come on top of the wait.
func TestTheBacklogIsCheckedDuringTheWaitForReports(t *testing.T) {
	t.Parallel()
	const backlog = 3000
	once(t, 0, func(p *plan) { loaded(7, 1000)(p); p.maxBatch, p.extraWallets, p.paymentTime = 16000, backlog, 0 }, func(w *world) {
		w.commitBlocks(2)
		each(w.nodes, (*node).cutPower)
		each(w.nodes, (*node).start)
		w.within(commitLimit, "a fork block", func() bool { return w.model.head().Fork == 1 })
		began := w.now
		w.runFor(time.Second)
		for i := range backlog {
			w.nodes[i%len(w.nodes)].process.post(w.signFeePayment(payingWallets+i, 0, 1, longLife))
		}
		w.within(commitLimit, "a fresh batch", func() bool { return !w.model.head().Carrying })
		took, count := w.now.Sub(began), w.model.batch(w.model.head().Tip.ID).header.Count
		w.expect(took < reportWait+time.Second && count >= backlog, "the first fresh batch came %s after the fork block, with %d payments", took, count)
	})
}
