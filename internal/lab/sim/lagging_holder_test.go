package sim

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// The holder's link brings it the new fork's blocks, but is too slow ever to catch up with their batches. It could send its orphan.
func TestOpenAHolderThatNeverCatchesUpOffersNoOrphan(t *testing.T) {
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
		var wrong error
		if !w.runUntil(2*time.Minute, func() bool { return w.hasCommitted(revoked) }) {
			wrong = errors.New("the revoked payment is not back two minutes after its holder")
		}
		openbug.Expect(t, wrong)
	})
}
