//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/replica"
)

// When the site is lost, a validator that the quorum then needs is 6.6 s of work behind. Batches that it can execute
// within a round clear the backlog in under 15 s.
func TestOpenEachHeightsFirstBatchTakesTheWholeBacklog(t *testing.T) {
	t.Parallel()
	const usual, rush, bound = 1000, 4000, 17 * time.Second
	shape := func(p *plan) {
		cardDay(10, 100*time.Microsecond)(p)
		p.maxBatch, p.extraWallets, p.alwaysBusy = 1<<15, 4000, true
	}
	openbug.Expect(t, firstMiss(t, 5, "", shape, func(w *world) error {
		lost, slow := w.site(0), w.site(3)[0]
		slow.slowerBy = 5
		crowd := w.gatherCrowd()
		crowd.shunned = append(w.site(0), slow)
		crowd.offer(usual, 2*time.Second)
		crowd.offer(rush, 5*time.Second)
		crowd.offer(usual, time.Second)
		w.cut(lost, false, false)
		began := w.now
		w.runFor(30 * time.Second)
		crowd.stopped = true
		if p99 := crowd.wait(0.99, began, began.Add(10*time.Second)); p99 > bound {
			return fmt.Errorf("the p99 to a commit was %s in the 10 s after the loss", describeWait(p99))
		}
		return nil
	}))
}

// A replay writes the unanchored batches a second time, and a node whose disk can't take that restarts again and again.
func TestOpenANodeKeepsTooLittleRoomToReplayTransactions(t *testing.T) {
	t.Parallel()
	lacksRoom := func(w *world) error {
		n, disk := w.nodes[0], replica.Disk{Free: 1 << 30, Size: 1 << 30}
		n.process.replica.Upkeep.SetDisk(disk)
		w.holdProofs()
		w.runFor(20 * time.Second)
		w.awaitLevel(n, commitLimit)
		kept, unanchored := statusOf(n).Disk.Needed-disk.Margin()-n.process.store.NextSnapshotBytes(), 0
		for b := w.model.batch(n.process.watch.head.Tip.ID); b.header.Seq > w.model.checkpoint().Tip.Seq; b = b.parent {
			unanchored += len(b.body.Body) + len(b.body.Attached)
		}
		if w.expect(unanchored > 0, "nothing was paid"); kept < int64(unanchored)*9/10 {
			return fmt.Errorf("it keeps %d bytes for batches of %d", kept, unanchored)
		}
		return nil
	}
	if err := firstMiss(t, 1, "", func(p *plan) { p.epoch = time.Hour }, lacksRoom); err != nil {
		t.Fatalf("with plain payments: %v", err)
	}
	openbug.Expect(t, firstMiss(t, 3, "", func(p *plan) { *p = withTransactions(*p); p.epoch = time.Hour }, lacksRoom))
}
