package sim

import (
	"testing"
	"time"
)

// One wallet posts 100 payments a second on a quiet chain. Every twentieth is 2.5 s late, and a single one is 6 s late.
func TestOneDelayLeavesAnOutOfOrderSenderNoFurtherBehind(t *testing.T) {
	t.Parallel()
	doors := map[string]func(w *world, owner *node) *node{
		"at its owner":    func(_ *world, owner *node) *node { return owner },
		"at another node": func(w *world, owner *node) *node { return w.nodes[(owner.index+1)%len(w.nodes)] },
		"at any node":     func(w *world, _ *node) *node { return pick(w.dice, w.nodes...) },
	}
	for name, door := range doors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := func(p *plan) { loaded(4, 1<<15)(p); p.extraWallets = 2 }
			once(t, 0, shape, func(w *world) {
				w.commitBlocks(2)
				crowd, owner := w.gatherCrowd(), w.nodeOf(w.firstOwnerOf(payingWallets))
				crowd.overdrafts, crowd.copied = 0, 0
				post := func(late time.Duration) {
					o := crowd.newOrder(payingWallets)
					w.after(late, func() { door(w, owner).process.submit(o.payment) })
					w.runFor(10 * time.Millisecond)
				}
				medianOver := func(seconds int) time.Duration {
					for range 5 * seconds {
						post(2500 * time.Millisecond)
						for range 19 {
							post(0)
						}
					}
					return crowd.wait(0.5, w.now.Add(-15*time.Second), w.now.Add(-10*time.Second))
				}
				before := medianOver(20)
				post(6 * time.Second)
				after := medianOver(30)
				w.expect(after <= before+time.Second/2, "the median wait went from %s to %s", describeWait(before), describeWait(after))
			})
		})
	}
}
