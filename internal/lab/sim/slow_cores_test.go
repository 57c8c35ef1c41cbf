package sim

import (
	"fmt"
	"testing"
	"time"
)

// Joiners take nearly all the stake, so too few hold the orphans to lend them a state. The orphans
// come at once, and the joiners' cores need longer for them than the carry waits for any download.
func TestAJoinersOwnSlowCoresRevokeNoReceipt(t *testing.T) {
	t.Parallel()
	t.Run("faster than the load", func(t *testing.T) { replayOnSlowCores(t, 1) })
	if slowCases {
		t.Run("slower than the load", func(t *testing.T) { replayOnSlowCores(t, 6) })
	}
}

func replayOnSlowCores(t *testing.T, slowdown time.Duration) {
	once(t, 0, fullBatches, func(w *world) {
		w.commitBlocks(2)
		release := w.holdProofs()
		for nonce := range uint64(60 * w.plan.maxBatch) {
			if w.nodes[0].process.submit(w.smallPayment(payingWallets, nonce)); nonce%uint64(w.plan.maxBatch) == 0 {
				w.commitBlocks(1)
			}
		}
		w.commitBlocks(3)
		joiners := w.nodes[4:]
		each(joiners, func(n *node) { w.register(n.key, 10*usualStake) })
		w.awaitReset()
		release()
		w.plan.signatureTime *= slowdown
		each(joiners, (*node).start)
		w.within(slowdown*2*time.Minute, "a fresh batch", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		w.expectNoneRevoked()
	})
}

// It can't keep up with the load. Its turns and its senders would take the p99 over 3 s.
func TestOneValidatorWithSlowCoresSetsNobodysWait(t *testing.T) {
	t.Parallel()
	for _, slowerBy := range []float64{1.5, 4} {
		t.Run(fmt.Sprint(slowerBy), func(t *testing.T) {
			t.Parallel()
			once(t, 0, loaded(7, 1000), func(w *world) {
				w.commitBlocks(2)
				crowd := w.gatherCrowd()
				crowd.balanced = true
				w.nodes[2].slowerBy = slowerBy
				crowd.offer(600, 10*time.Second)
				began := w.now
				w.runFor(25 * time.Second)
				wait := crowd.wait(0.99, began, began.Add(20*time.Second))
				t.Logf("the p99 is %s", describeWait(wait))
				w.expect(wait <= 2*time.Second, "the p99 is %s", describeWait(wait))
			})
		})
	}
}
