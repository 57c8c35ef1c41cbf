//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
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
