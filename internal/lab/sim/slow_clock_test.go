package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// By this node's clock, every batch is proposed long before it is due. It must offer its clients' payments all the same.
func TestANodeWithASlowClockStillOffersPayments(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		p.validators, p.maxValidators, p.paymentGap, p.extraWallets = 7, 7, time.Hour, pestWallets+1
		p.latency, p.jobTime = 150*time.Millisecond, 60*time.Millisecond
	}
	once(t, 0, shape, func(w *world) {
		slow, sender := w.nodes[0], w.plan.bystander()
		slow.kill()
		slow.skew = -1450 * time.Millisecond
		slow.start()
		w.commitBlocks(10)
		address := w.wallets.keys[sender].Public()
		for nonce := range uint64(10) {
			pay := w.signPayment(sender, chain.Payment{To: address, Amount: 1, Nonce: nonce, Expires: w.now.Add(longLife).Seconds()})
			w.expect(slow.process.post(pay), "it refused a payment")

			w.within(3*time.Second, "the payment commits", func() bool { return w.headAccount(address).Nonce > nonce })
			w.runFor(50 * time.Millisecond)
		}
	})
}
