package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// revokeBursts has a quiet chain's orphans, with empty batches between those that hold a payment each.
func (w *world) revokeBursts(count uint64) (holder *node, revoked []*payment) {
	w.wallets.stopped = true
	release := w.holdProofs()
	for nonce := range count {
		revoked = append(revoked, w.smallPayment(1, nonce))
		w.commitApart(revoked[nonce])
	}
	revoked = append(revoked, w.smallPayment(2, 0))
	w.commitApart(revoked[count])
	w.commitBlocks(3)
	w.resetWithoutHolders(release)
	w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)
	return w.nodes[0], revoked
}

// The empty batches can be read with no holder, so all that it has left unsent are holes when it returns.
func TestAHolderThatDiesAndReturnsLosesNoPaymentToARival(t *testing.T) {
	t.Parallel()
	once(t, 0, blockedOrphans, func(w *world) {
		holder, revoked := w.revokeBursts(6)
		w.dripOrphans(holder, time.Second)
		holder.start()
		w.within(time.Minute, "the replay begins", func() bool { return w.entered(revoked[0]) })
		holder.kill()

		fresh, began := w.smallPayment(3, 0), w.now
		w.nodes[4].process.submit(fresh)
		w.within(2*time.Minute, "a new payment commits", func() bool { return w.hasCommitted(fresh) })
		w.expect(w.now.Sub(began) < documentedSilence+5*time.Second, "it waited %v", w.now.Sub(began))
		paused := false
		w.runUntil(time.Minute, func() bool { paused = paused || w.isPaused(); return false })
		w.expect(!paused, "another hole has begun another pause")

		back := slices.IndexFunc(revoked, func(p *payment) bool { return !w.entered(p) })
		w.expect(back < 3, "the holder died too late")
		w.dripOrphans(holder, 2*time.Second)
		holder.start()
		w.within(time.Minute, "the replay goes on", func() bool { return w.entered(revoked[back]) })
		last := revoked[len(revoked)-1]
		w.nodes[4].process.submit(w.signPayment(2, chain.Payment{To: last.To, Amount: last.Amount + 1, Expires: last.Expires}))
		w.within(time.Minute, "every revoked payment is back", func() bool { return w.allEntered(revoked) })
	})
}

// The holder's peers have a snapshot that it could skip to, and every block before it too.
func TestALateHolderSaysThatABeatenPaymentIsDropped(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { blockedOrphans(p); p.retainFor = time.Hour }, func(w *world) {
		holder, revoked := w.revokeBursts(0)
		beaten := revoked[0]
		w.commitAt(w.nodes[4], w.signPayment(2, chain.Payment{To: beaten.To, Amount: beaten.Amount + 1, Expires: beaten.Expires}))
		for nonce := range uint64(40) {
			w.commitAt(w.nodes[4], w.smallPayment(3, nonce))
		}
		holder.start()
		w.within(time.Minute, "its holder calls it dropped", func() bool { return statusAt(holder, beaten).Reason == chain.ReasonReplaced })
	})
}

// The holder's link is slow, so it earns no time back, and the silence has used up what every replay gets.
func TestAResumedPauseGetsTheTimeThatTheCarryLeft(t *testing.T) {
	t.Parallel()
	once(t, 0, forRevocation, func(w *world) {
		r := w.revokePayments(40)
		r.startSlowly(4700 * time.Millisecond)
		w.within(time.Minute, "the replay begins", func() bool { return len(w.committedPayments()) > 0 })
		r.holder.kill()
		w.within(time.Minute, "the pause ends", func() bool { return !w.isPaused() })
		back := len(w.committedPayments())
		r.holder.start()
		w.within(time.Minute, "the replay goes on", func() bool { return len(w.committedPayments()) > back })
		w.within(time.Minute, "the pause ends again", func() bool { return !w.isPaused() })
		w.expect(len(w.committedPayments()) == len(r.revoked), "it ended with %d payments back", len(w.committedPayments()))
	})
}

// The ledger knows that orphans are missing when the tenant's program posts the rent again.
func TestANoncePaymentThatIsSentAgainWaitsForAHolderThatHasDied(t *testing.T) {
	t.Parallel()
	once(t, 0, blockedOrphans, func(w *world) {
		w.wallets.stopped = true
		release, holder, first := w.holdProofs(), w.nodes[0], w.smallPayment(3, 0)
		wage, _ := w.twoSpends()
		rent := w.signPayment(2, chain.Payment{To: w.genesis.FeeAccount, Amount: openingBalance + 100, Expires: wage.Expires})
		for _, pay := range []*payment{first, wage, rent} {
			w.commitApart(pay)
		}
		w.resetWithoutHolders(release)
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)
		w.dripOrphans(holder, 3*time.Second)
		holder.start()
		w.within(time.Minute, "the first is back", func() bool { return w.entered(first) })
		holder.kill()
		w.expect(w.nodes[4].process.submit(rent), "the rent is refused")
		w.runFor(2 * time.Minute)
		w.expect(!w.entered(wage), "the holder died too late")
		holder.start()
		w.within(time.Minute, "both are back", func() bool { return w.allEntered([]*payment{wage, rent}) })
		w.expect(w.hasPaid(rent), "the rent has failed")
	})
}
