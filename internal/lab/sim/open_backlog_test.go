//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// One validator can do twice the usual rate and half of the rush's. A second after the rush a site is lost, and the quorum needs it.
func TestOpenASiteLostAfterARushWaitsForTheSlowestSurvivor(t *testing.T) {
	t.Parallel()
	const usual, rush = 1000, 4000
	shape := func(p *plan) {
		cardDay(10, 100*time.Microsecond)(p)
		p.maxBatch, p.extraWallets, p.alwaysBusy = 1<<15, 4000, true
	}
	var wrong error
	once(t, 0, shape, func(w *world) {
		lost, slow := w.site(0), w.site(3)[0]
		slow.slowerBy = 4
		crowd := w.gatherCrowd()
		crowd.shunned = append(w.site(0), slow)
		crowd.offer(usual, 2*time.Second)
		crowd.offer(rush, 5*time.Second)
		crowd.offer(usual, time.Second)
		w.cut(lost, false, false)
		began := w.now
		w.runFor(20 * time.Second)
		crowd.stopped = true
		if p99 := crowd.wait(0.99, began, began.Add(10*time.Second)); p99 > 2*time.Second {
			wrong = fmt.Errorf("the p99 to a commit was %s in the 10 s after the loss", describeWait(p99))
		}
	})
	openbug.Expect(t, wrong)
}
