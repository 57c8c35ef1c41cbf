//go:build faults

package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

// The quorum needs validators that start at the deadline, 4 s behind the anchor. Nobody lies, and round trips take up to 300 ms.
func TestALagThatIsPaidTwiceKeepsTheTenSeconds(t *testing.T) {
	t.Parallel()
	for name, relay := range map[string]bool{"the relay is off": false, "every peer lags too": true} {
		t.Run(name, func(t *testing.T) {
			shape := func(p *plan) { noWallets(p); p.latency, p.relay = 150*time.Millisecond, relay }
			must.Pass(t, firstMiss(t, 3, "", shape, func(w *world) error {
				w.commitBlocks(2)
				rebooted, lagging := w.nodes[:2], w.nodes[:2]
				if relay {
					lagging = w.nodes
				}
				each(lagging, func(n *node) { n.lag = 4 * time.Second })
				w.resetNow()
				each(rebooted, (*node).cutPower)
				each(rebooted, (*node).start)
				began := w.now
				w.within(15*time.Second, "a block follows a fork block", w.isPastForkBlock)
				return lateFirstBlock(w.now.Sub(began))
			}))
		})
	}
}

func TestARebootedValidatorDoesNotWaitOutItsLagIfAPeerIsPrompt(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.relay, p.epoch = true, 10*time.Minute }, func(w *world) {
		w.commitBlocks(3)
		n := w.nodes[0]
		w.nodes[3].kill()
		n.lag = 4 * time.Second
		n.cutPower()
		w.runFor(5 * time.Second)
		n.start()
		w.within(2*time.Second, "a block follows the fork block", func() bool { return w.model.fork() == 1 && w.isPastForkBlock() })
		w.within(reportWait+time.Second/2, "fresh batches resume", func() bool { return !w.model.head().Carrying })
		w.expectNoneRevoked()
	})
}

// Three of four come back on copies of their disks, which were made after the checkpoint and so look sound.
func TestAHolderThatStartsLateKeepsTheReceiptsThatRestoredDisksLack(t *testing.T) {
	t.Parallel()
	play(t, 5, func(p *plan) { p.manyLostDisks, p.epoch = true, 10*time.Minute }, func(w *world) {
		w.commitBlocks(3)
		release, restored := w.holdProofs(), w.nodes[1:]
		w.commitBlocks(1)
		each(restored, (*node).takeBackup)
		w.commitBlocks(3)
		w.awaitLevel(w.nodes[0], commitLimit)
		each(w.nodes, (*node).cutPower)
		each(restored, func(n *node) { restore(n)() })
		w.runFor(2 * time.Second)
		w.nodes[0].start()
		w.commitBlocks(6)
		release()
		w.expectNoneRevoked()
	})
}
