package sim

import (
	"testing"
	"time"
)

// Each of seven validators lacks two links, and a few senders post to all of them.
func TestARingDrainsABurstOfFewSenders(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const limit = 2000
	for seed := range uint64(3) {
		once(t, seed, func(p *plan) { loaded(7, limit)(p); p.unevenStake = seed > 0 }, func(w *world) {
			for i, n := range w.nodes {
				w.sever(n, w.nodes[(i+3)%len(w.nodes)])
			}
			w.commitBlocks(5)
			crowd := w.gatherCrowd()
			crowd.senders, crowd.overdrafts = 16, 0
			crowd.offer(limit, 15*time.Second)
			crowd.rate = 0
			w.within(time.Minute, "all have paid", func() bool { return crowd.unpaid == 0 })
		})
	}
}
