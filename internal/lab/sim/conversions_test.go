package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// convertAndOrder commits a nonce payment, and signs its key's conversion and an order that needs it.
func (w *world) convertAndOrder() (conversion, order *payment) {
	byNonce := w.smallPayment(4, 0)
	w.within(commitLimit, "the nonce payment commits", func() bool { w.submitAnywhere(byNonce); return w.entered(byNonce) })
	conversion = w.signOnce(4, chain.Conversion(byNonce.From, 1, w.now.Seconds()))
	w.runFor(2 * time.Second)
	d := w.debtOf(4, "first", w.now.Seconds(), nil)
	return conversion, w.signOrder(d, d.Pay(w.genesis.FeeAccount, 1, 0, d.Placed))
}

// The ledger takes the liar's batch, so only the voters can stop it.
func TestNoProposerLetsAnOrderInBeforeItsConversionIsFinal(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{false, true} {
		t.Run(fmt.Sprint("in one batch: ", together), func(t *testing.T) {
			t.Parallel()
			once(t, 0, noWallets, func(w *world) {
				w.wallets.stopped = true
				conversion, order := w.convertAndOrder()
				release := w.holdProofs()
				if !together {
					w.within(commitLimit, "the conversion commits", func() bool { w.submitAnywhere(conversion); return w.entered(conversion) })
				}
				w.haveALiarPropose(w.nodes[0], conversion, order)
				w.expect(!w.entered(order), "the order has entered")
				release()
				w.within(anchoringLimit, "the order commits", func() bool { w.nodes[1].postAll(conversion, order); return w.entered(order) })
			})
		})
	}
}
