package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestDeadlineSkewSplitsTheQuorum(t *testing.T) {
	t.Parallel()
	for _, relay := range []bool{true, false} {
		t.Run(fmt.Sprint("relay=", relay), func(t *testing.T) {
			play(t, 3, func(p *plan) { p.relay = relay }, func(w *world) {
				each(w.nodes[:2], func(n *node) { n.lag = 4 * time.Second })
				w.resetNow()
				w.runFor(time.Second)
				w.expect(relay == (w.model.head().Fork == 1), "after a second the head is %s", describeBlock(w.model.head()))
				w.demandProgress(payments)
				w.expectNoneRevoked()
			})
		})
	}
}

func TestProofInTheLastMillisecondCausesNoReset(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.maxLag = 4 * time.Second }, func(w *world) {
		release := w.holdProofs()
		w.nudgeStake()
		w.runFor(w.anchor.authority.Log().Deadline(0).Sub(w.now) - time.Millisecond)
		w.must(w.proveThrough(w.nodes[0], w.nodes[0].process.watch.head.Height))
		release()
		w.commitBlocks(8) // the model fails any signature for fork 1
		w.expect(w.model.fork() == 0, "there was a reset")
	})
}

func TestCrashesInMidRollbackRevokeNothing(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	play(t, 15, func(p *plan) { p.paymentGap, p.maxLag = 100*time.Millisecond, time.Second }, func(w *world) {
		w.resetNow()
		each(w.nodes, func(n *node) { w.untilHealed(crashLoop(n)) })
		w.runFor(8 * time.Second)
		w.endFaults()
		each(w.nodes, (*node).cutPower)
		each(w.nodes, (*node).start)
		w.demandProgress(payments)
		w.expectNoneRevoked()
	})
}

func TestFloodOf5000WithSlowReaders(t *testing.T) {
	t.Parallel()
	for resets := range 2 {
		t.Run(fmt.Sprint("resets=", resets), func(t *testing.T) {
			play(t, 1, func(p *plan) { p.epoch, p.relay, p.maxLag = 10*time.Second, false, 4*time.Second }, func(w *world) {
				w.nodes[0].lag = 15 * time.Second
				w.untilHealed(func() { w.nodes[0].lag = 0 })
				release := w.holdProofs()
				for len(w.model.postedIn) < 5000 {
					w.flood(100)
					w.runFor(100 * time.Millisecond)
				}
				w.expect(w.model.epoch == 0, "the flood took more than an epoch")
				if resets > 0 {
					w.awaitReset()
				}
				release()
				w.runFor(4 * w.plan.epoch)
				w.expect(int(w.model.fork()) == resets && w.model.checkpoint().Cursor >= 5000, "%d resets", w.model.fork())
			})
		})
	}
}

func withDisjointSpares(p *plan) { p.spares = 4 }

func TestDeadOldSetIsReplacedByFollowers(t *testing.T) {
	t.Parallel()
	play(t, 3, withDisjointSpares, func(w *world) {
		w.untilHealed(w.holdProofs())
		w.commitBlocks(5)
		w.runFor(300 * time.Millisecond) // the followers have the last block
		killOldSet(w)
		w.endFaults()
		w.awaitReset()
		w.expect(w.counts["reset to a disjoint set"] == 1, "the sets share a member")
		began := w.now
		w.within(6*time.Second, "a fresh batch", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		w.expect(w.now.Sub(began) >= reportWait, "the wait for reports ended after %s", w.now.Sub(began))
		w.demandProgress(payments)
		w.expectNoneRevoked()
	})
}

// With no holder of the orphans in reach the carry times out, and their payments come back by the fallback.
func TestFallbackReincludesWhatTheCarryGaveUp(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.spares, p.lateSpares, p.paymentGap = 4, 4, 24*time.Hour }, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		for len(w.wallets.payments) < 30 {
			w.nodes[0].process.submit(w.newPaymentFor(1, uint64(len(w.wallets.payments)), longLife))
		}
		w.commitBlocks(5)
		old := w.resetWithoutHolders(release)
		w.demandProgress(payments)
		w.expect(w.counts["receipts revoked: the carry timed out"] > 0, "the carry did not time out")
		each(old, func(n *node) { w.register(n.key, 5*usualStake) })
		each(old, (*node).start)
		w.demandSettlement()
		for _, pay := range w.wallets.payments {
			_, included := pay.placeIn(w.model.batch(w.model.head().Tip.ID))
			w.expect(included && len(pay.places) > 1, "nonce %d did not come back in a new batch", pay.Nonce)
		}
	})
}

func TestResetInMidCarryStillWaitsForTheFirstOldSet(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.spares, p.lateSpares, p.epoch = 4, 4, 3*time.Second }, func(w *world) {
		release := w.holdProofs()
		w.commitBlocks(5)
		old := w.nodes[:4]
		each(old, (*node).cutPower)
		w.replaceSet()
		release()
		// The second deadline comes one epoch after the first, while the carry still waits for reports.
		w.runFor(w.anchor.authority.Log().Deadline(0).Sub(w.now) - time.Second)
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.awaitReset()
		w.within(commitLimit, "the fork block is anchored", func() bool { return w.model.checkpoint().Fork == 1 })
		release = w.holdProofs()
		w.awaitReset()
		release()
		w.expect(w.model.current().base.Carrying, "the carry had ended")
		w.runFor(2 * time.Second)
		each(old, (*node).start)
		w.demandProgress(payments)
		w.expectNoneRevoked()
	})
}
