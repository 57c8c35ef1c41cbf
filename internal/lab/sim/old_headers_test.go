package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// A joiner that becomes the whole set has every batch, but is kept from the old blocks' headers, without which it can answer no
// client. A liar proves whatever it commits. The old set stops as soon as it is told that it may, so that must wait for the headers.
func TestLeaversStayUntilTheNewSetHasTheOldHeaders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		once(t, seed, func(p *plan) { noWallets(p); p.spares, p.lateSpares, p.snapshotEvery = 1, 1, 1024 }, func(w *world) {
			old, joiner := w.nodes[:4], w.nodes[4]
			released := func() bool {
				return !slices.ContainsFunc(old, func(n *node) bool { return n.running() && !statusOf(n).MayStop })
			}
			w.commitBlocks(8)
			heal := w.drop(func(_, to *node, m *wire.Message) bool { return to == joiner && (len(m.Headers) > 0 || m.Piece != nil) })
			joiner.start()
			w.replaceSet()
			w.within(time.Minute, "the joiner signs", func() bool { return statusOf(joiner).Stake > 0 })
			w.commitBlocks(4)
			if last := w.model.head().Height - 1; last > w.model.checkpoint().Height {
				w.must(w.proveThrough(joiner, last))
			}
			if w.runUntil(anchoringLimit, released) {
				each(old, (*node).kill)
			}
			heal()
			w.awaitLevel(joiner, commitLimit)
			w.within(anchoringLimit, "the old set may stop", released)
		})
	}
}
