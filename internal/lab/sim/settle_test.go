package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
)

func TestPaymentsThatWereGivenUpExcuseNoOtherLoss(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	once(t, 0, nil, func(w *world) {
		w.commitBlocks(2)
		w.wallets.stopped = true
		p := w.nodes[0].process
		var gapped []*payment
		// A node gives up only what overflows its room for stuck payments.
		for range 6 {
			for range pool.DefaultLimit(w.plan.maxBatch) / 2 {
				i := len(gapped)
				pay := w.newPaymentFor(1+i%(payingWallets-1), uint64(100+i/(payingWallets-1)), longLife)
				if p.submit(pay) {
					gapped = append(gapped, pay)
				}
			}
			w.runFor(10 * time.Second)
		}
		i := slices.IndexFunc(gapped, func(pay *payment) bool { return p.pool.Why(w.now, &pay.Payment, pay.id) == chain.ReasonGivenUp })
		w.expect(i >= 0 && !w.model.waiting(gapped[i]), "no payment was given up and excused")

		lost := w.newPaymentFor(1, 99, longLife)
		lost.holder = p
		w.expect(w.model.waiting(lost), "a payment that the node lost was excused")
	})
}
