//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/replica"
)

// A replay writes the unanchored batches a second time, and a node whose disk can't take that restarts again and again.
func TestANodeKeepsRoomToReplayTransactions(t *testing.T) {
	t.Parallel()
	lacksRoom := func(w *world) error {
		n, disk := w.nodes[0], replica.Disk{Free: 1 << 30, Size: 1 << 30}
		w.holdProofs()
		w.runFor(20 * time.Second)
		for _, when := range []string{"at first", "after a restart"} {
			n.process.replica.Upkeep.SetDisk(disk)
			w.runFor(time.Second)
			w.awaitLevel(n, commitLimit)
			kept, unanchored := statusOf(n).Disk.Needed-disk.Margin()-n.process.store.NextSnapshotBytes(), 0
			for b := w.model.batch(n.process.watch.head.Tip.ID); b.header.Seq > w.model.checkpoint().Tip.Seq; b = b.parent {
				unanchored += b.body.Size()
			}
			if w.expect(unanchored > 0, "nothing was paid"); kept < int64(unanchored)*9/10 {
				return fmt.Errorf("%s it keeps %d bytes for batches of %d", when, kept, unanchored)
			}
			n.kill()
			n.start()
		}
		return nil
	}
	if err := firstMiss(t, 1, "", func(p *plan) { p.epoch = time.Hour }, lacksRoom); err != nil {
		t.Fatalf("with plain payments: %v", err)
	}
	if err := firstMiss(t, 3, "", func(p *plan) { *p = withTransactions(*p); p.epoch = time.Hour }, lacksRoom); err != nil {
		t.Fatalf("with transactions: %v", err)
	}
}
