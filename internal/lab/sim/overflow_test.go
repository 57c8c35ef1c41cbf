//go:build faults

package sim

import (
	"slices"
	"testing"
	"time"
)

// Two wallets' first payments expire. More wait behind one of those than a node keeps, and must all come back ahead
// of a rival. The other wallet's only blocked payment is among the last, and is let go.
func TestPaymentsThatThereIsNoRoomForComeBackAheadOfTheirRivals(t *testing.T) {
	t.Parallel()
	const batches, batchSize, mostKept = 29, 20_000, 1 << 19
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.spares, p.lateSpares, p.snapshotEvery, p.bulky = 1, 1, 1, 1024, true
		p.maxBatch, p.rich, p.extraWallets = batchSize+1000, true, 1
	}
	once(t, 0, shape, func(w *world) {
		holder, joiner, release := w.nodes[0], w.nodes[1], w.holdProofs()
		w.commitApart(w.newPaymentFor(2, 0, 30*time.Second))
		w.commitApart(w.newPaymentFor(payingWallets, 0, 30*time.Second))
		var last *payment
		shelved := w.smallPayment(2, 1)
		for i := range uint64(batches * batchSize) {
			last = w.smallPayment(payingWallets, 1+i)
			holder.process.submit(last)
			if i == (batches-2)*batchSize {
				holder.process.submit(shelved)
			}
			if (i+1)%batchSize == 0 {
				w.within(commitLimit, "the batch commits", func() bool { return w.hasCommitted(last) })
			}
		}
		free := w.smallPayment(1, 0)
		w.expect(w.hasCommitted(shelved), "the other wallet's payment did not commit")
		w.commitApart(free)
		holder.kill()
		w.post(joiner.key, usualStake)
		w.post(holder.key, 0)
		joiner.start()
		release()
		w.awaitReset()
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)

		holder.start()
		w.within(time.Minute, "the payment after them is re-included", func() bool { return w.hasCommitted(free) })
		w.runFor(5 * time.Second)
		kept := heldAt(joiner)
		w.expect(kept > mostKept/2 && kept <= mostKept+batchSize+1, "%d are kept", kept)
		rivalWins := func(blocked *payment) bool {
			rival := blocked.Payment
			rival.Amount++
			joiner.process.submit(w.smallPayment(blocked.sender, 0))
			signed := w.signPayment(blocked.sender, rival)
			w.within(time.Minute, "the last nonce is used", func() bool {
				joiner.process.submit(signed)
				return w.hasCommitted(blocked)
			})
			return !slices.Contains(w.committedPayments(), blocked.Payment)
		}
		w.expect(!rivalWins(shelved), "a rival has taken a shelved payment's nonce")
		w.expect(!rivalWins(last), "a rival has won, though the payments before its nonce were freed")
	})
}
