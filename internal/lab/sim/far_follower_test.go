package sim

import (
	"testing"
	"time"
)

// The follower always knows of a newer block than it holds.
func TestAFarFollowerServesThoughBlocksOutrunIt(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.spares, p.lateSpares, p.snapshotEvery, p.epoch = 1, 1, 1, 1<<16, time.Hour
		p.blockInterval, p.latency, p.jobTime = 10*time.Millisecond, 130*time.Millisecond, 200*time.Microsecond
	}
	for seed := range uint64(3) {
		once(t, seed, shape, func(w *world) {
			follower := w.nodes[1]
			w.wallets.stopped = true
			w.runFor(2 * time.Second)
			follower.start()
			w.within(commitLimit, "the follower answers", func() bool { return serves(follower) && follower.process.answers() })
			pay := w.smallPayment(1, 0)
			w.expect(follower.process.post(pay), "it refused a payment")
			w.within(commitLimit, "its pool lets go of a payment that has paid", func() bool {
				return w.hasCommitted(pay) && follower.process.pool.Stats().Waiting == 0
			})
		})
	}
}
