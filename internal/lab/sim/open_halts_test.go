//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/replica"
)

// Without the leaver the quorum needs a validator whose disk has been full for longer than it takes to count as dead.
func TestOpenARemovalHaltsAChainThatThenNeedsAFullDisk(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		p.spares, p.relay, p.epoch, p.blockInterval = 1, false, 10*time.Minute, chain.DefaultBlockInterval
	}
	openbug.Expect(t, firstMiss(t, 5, "", shape, func(w *world) error {
		w.commitBlocks(4)
		w.nodes[3].process.replica.Upkeep.SetDisk(replica.Disk{Size: 1 << 30})
		w.runFor(10 * time.Second)
		w.remove(w.nodes[0].id)
		for range 100 {
			if head := w.model.head(); !w.runUntil(commitLimit, func() bool { return w.model.head() != head }) {
				return fmt.Errorf("no block followed height %d, whose cursor is %d", head.Height, head.Cursor)
			}
		}
		return nil
	}))
}
