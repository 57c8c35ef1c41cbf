package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/slow"
)

// Wallets with five batches of payments between them post to one node, half as fast again as blocks take them.
// Batches must stay full, and no payment may be refused, let go, or overtaken for long.
func TestOverloadLeavesNoAcceptedPaymentBehind(t *testing.T) {
	slow.Test(t)
	needsFaultsTag(t)
	t.Parallel()
	const validators, maxBatch, tick, overload, longest = 60, 1 << 16 / 60 / 2, 50 * time.Millisecond, 30 * time.Second, 6 * time.Second
	p := quietPlan(1)
	p.validators, p.maxValidators, p.maxBatch, p.extraWallets = validators, validators, maxBatch, 5*maxBatch
	p.paymentGap, p.snapshotEvery, p.rich = 24*time.Hour, 1000, true
	result := simulate(p, nil, func(w *world) {
		w.commitBlocks(2)
		type sent struct {
			*payment
			at time.Duration
		}
		n, waiting, sender, paid := w.nodes[0].process, map[int]sent{}, 0, 0
		var worst time.Duration
		for now := time.Duration(0); now < overload || (len(waiting) > 0 && worst <= longest); now += tick {
			for from, pay := range waiting {
				worst = max(worst, now-pay.at)
				if next, _ := n.store.HeadNonce(pay.From); next > pay.Nonce {
					delete(waiting, from)
					paid++
				}
			}
			for range maxBatch * 3 / 2 * tick / time.Second {
				sender++
				from := payingWallets + sender%p.extraWallets
				if _, busy := waiting[from]; !busy && now < overload {
					nonce, _ := n.store.HeadNonce(w.wallets.keys[from].Public())
					pay := w.newPaymentFor(from, nonce, longLife)
					w.expect(n.submit(pay), "a payment was refused with %d waiting", len(waiting))
					waiting[from] = sent{pay, now}
				}
			}
			w.runFor(tick)
		}
		t.Logf("longest wait %s, %d payments committed", worst, paid)
		w.expect(worst <= longest, "an accepted payment waited %s", worst)
		w.expect(paid >= maxBatch*int(overload/time.Second), "only %d payments committed", paid)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
