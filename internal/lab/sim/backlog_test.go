package sim

import (
	"testing"
	"time"
)

// Past saturation some nonces are refused, and their senders' later payments must not crowd out the rest.
func TestPaymentsBehindAGapLeaveBlocksFull(t *testing.T) {
	t.Parallel()
	const maxBatch, blocks, unblocked = 100, 6, payingWallets - 1
	play(t, 3, func(p *plan) { p.maxBatch, p.paymentGap, p.rich = maxBatch, 24*time.Hour, true }, func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(2)
		for nonce := range uint64(blocks * maxBatch) {
			for sender := 1; sender < payingWallets; sender++ {
				if nonce > 0 || sender == unblocked {
					w.submitAnywhere(w.newPaymentFor(sender, nonce, longLife))
				}
			}
		}
		for range blocks {
			w.commitBlocks(1)
			tip := w.model.batch(w.model.head().Tip.ID).header
			w.expect(tip.Count == maxBatch, "batch %d holds %d payments", tip.Seq, tip.Count)
		}
	})
}
