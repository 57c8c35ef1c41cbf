package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// To the new set the overdraft looks like a revoked payment that is sent again, whose money an old node may yet bring.
func TestASilentOldSetHoldsUpNoPaymentBehindAnOverdraft(t *testing.T) {
	t.Parallel()
	once(t, 0, blockedOrphans, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitApart(w.smallPayment(1, 0))
		w.resetWithoutHolders(release)
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)
		overdraft := w.signPayment(2, chain.Payment{To: w.genesis.FeeAccount, Amount: 2 * openingBalance, Expires: w.now.Add(longLife).Seconds()})
		next, began := w.smallPayment(2, 1), w.now
		w.expect(w.nodes[4].process.submit(overdraft) && w.nodes[4].process.submit(next), "they were refused")
		w.within(10*time.Minute, "the next payment commits", func() bool { return w.hasCommitted(next) })
		w.expect(w.now.Sub(began) <= 35*time.Second, "it waited %v", w.now.Sub(began))
	})
}
