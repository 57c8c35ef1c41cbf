package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// The holder's link brings it the new fork's blocks, but is too slow ever to catch up with their batches. It could send its orphan.
func TestAHolderThatNeverCatchesUpOffersItsOrphans(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	once(t, 0, func(p *plan) { blockedOrphans(p); p.snapshotEvery = 1024 }, func(w *world) {
		w.wallets.stopped = true
		release, holder, revoked := w.holdProofs(), w.nodes[0], w.smallPayment(1, 0)
		w.commitApart(revoked)
		w.commitBlocks(1)
		w.resetWithoutHolders(release)
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)
		fresh := w.smallPayment(2, 0)
		w.nodes[4].process.submit(fresh)
		w.within(commitLimit, "a fresh payment commits", func() bool { return w.hasCommitted(fresh) })
		w.untilHealed(w.drop(func(_, to *node, m *wire.Message) bool { return to == holder && m.Batch != nil }))
		holder.start()
		w.within(30*time.Second, "the revoked payment is back", func() bool { return w.hasCommitted(revoked) })
	})
}
