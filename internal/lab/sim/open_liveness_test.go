//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

func lateFirstBlock(took time.Duration) error {
	if took > commitLimit {
		return fmt.Errorf("the block after the fork block took %s, and promise 5 says %s", took, commitLimit)
	}
	return nil
}

// 5 of 16 validators lie, and the draw gives them the first turns after the fork block.
func TestOpenHostileTurnsMissTheTenSeconds(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.validators, p.latency, p.snapshotEvery = 16, 150*time.Millisecond, 1024 }
	openbug.Expect(t, firstMiss(t, 3, "", shape, func(w *world) error {
		return lateFirstBlock(w.firstBlockAfterAReset(5, 5, (*puppets).splitTheVotes))
	}))
}

// The quorum needs validators that start at the deadline, 4 s behind the anchor. Nobody lies, and round trips take up to 300 ms.
func TestOpenALagThatIsPaidTwiceMissesTheTenSeconds(t *testing.T) {
	t.Parallel()
	for name, relay := range map[string]bool{"the relay is off": false, "every peer lags too": true} {
		t.Run(name, func(t *testing.T) {
			shape := func(p *plan) { noWallets(p); p.latency, p.relay = 150*time.Millisecond, relay }
			openbug.Expect(t, firstMiss(t, 3, "", shape, func(w *world) error {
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
