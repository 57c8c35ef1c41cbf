package sim

import (
	"testing"
	"time"
)

// A node holds three shares and forwards two, as each does when default batches are full. So a
// payment needs three blocks, unless newer ones keep getting ahead of those that a batch left out.
func TestOverloadLeavesNoAcceptedPaymentBehind(t *testing.T) {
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
		n, waiting, sender := w.nodes[0].process, map[int]sent{}, 0
		var worst time.Duration
		for now := time.Duration(0); now < overload; now += tick {
			for from, pay := range waiting {
				if worst = max(worst, now-pay.at); !n.pool.Holds(pay.id) {
					delete(waiting, from)
				}
			}
			for range maxBatch * 3 / 2 * tick / time.Second {
				sender++
				from := payingWallets + sender%p.extraWallets
				if _, busy := waiting[from]; !busy {
					nonce, _ := n.store.HeadNonce(w.wallets.keys[from].Public())
					pay := w.newPaymentFor(from, nonce, longLife)
					n.submit(pay)
					waiting[from] = sent{pay, now}
				}
			}
			w.runFor(tick)
		}
		t.Logf("longest wait %s, %d payments committed", worst, n.replica.Status().Counters.Payments)
		w.expect(worst <= longest, "an accepted payment waited %s", worst)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
