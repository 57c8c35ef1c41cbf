package sim

import (
	"slices"
	"testing"
	"time"
)

// A revoked payment waits behind a gap, and its holders start with their clocks two hours ahead while they can't reach the anchor.
func TestAFastClockAtAStartGivesUpNoOrphans(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery = 4, 4, 4; noWallets(p) }, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		brief, blocked := w.newPaymentFor(1, 0, 15*time.Second), w.smallPayment(1, 1)
		w.nodes[0].process.submit(brief)
		w.nodes[0].process.submit(blocked)
		w.within(commitLimit, "both commit", func() bool { return w.hasCommitted(blocked) })
		w.commitBlocks(1)
		holders, validators := w.resetWithoutHolders(release), w.nodes[4:]
		w.runFor(30 * time.Second)
		each(holders, (*node).start)
		w.runFor(time.Minute)
		each(w.nodes, (*node).kill)
		for _, skew := range []time.Duration{2 * time.Hour, 0} {
			each(holders, func(n *node) {
				n.kill()
				n.skew, n.wildClock, n.cutFromAnchor = skew, skew > 0, skew > 0
				n.start()
			})
			w.runFor(10 * time.Second)
			w.expect(slices.ContainsFunc(holders, func(n *node) bool { return statusOf(n).StillNeeded }), "its holders are free to stop")
		}
		each(validators, (*node).start)
		w.commitBlocks(5)
		validators[0].process.submit(w.smallPayment(1, 0))
		w.within(time.Minute, "it is re-included", func() bool { return w.hasCommitted(blocked) })
	})
}
