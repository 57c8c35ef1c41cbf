package sim

import (
	"slices"
	"testing"
	"time"
)

func TestEveryNodeSnapshotsTheCheckpointThatAResetGoesBackTo(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.snapshotEvery, p.paymentGap = 1000, 100*time.Millisecond }, func(w *world) {
		w.commitBlocks(8)
		w.resetNow()
		w.commitBlocks(2)
		base := w.anchor.authority.Log().Base(1).Height
		each(w.nodes, func(n *node) {
			w.expect(slices.Contains(n.process.store.Snapshots(), base), "%s has no snapshot of block %d", n, base)
		})
	})
}
