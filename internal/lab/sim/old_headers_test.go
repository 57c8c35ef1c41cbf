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
			w.commitBlocks(8)
			heal := w.drop(func(_, to *node, m *wire.Message) bool { return to == joiner && (len(m.Headers) > 0 || m.Piece != nil) })
			joiner.start()
			w.replaceSet()
			w.within(time.Minute, "the joiner signs", func() bool { return statusOf(joiner).Stake > 0 })
			w.commitBlocks(4)
			if last := w.model.head().Height - 1; last > w.model.checkpoint().Height {
				w.must(w.proveThrough(joiner, last))
			}
			w.stopLeaversWhenTold(old, joiner, heal)
		})
	}
}

// stopLeaversWhenTold keeps a joiner from its history until they are, or for long. It must then still come to answer clients.
func (w *world) stopLeaversWhenTold(old []*node, joiner *node, heal func()) {
	released := func() bool {
		return !slices.ContainsFunc(old, func(n *node) bool { return n.running() && !statusOf(n).MayStop })
	}
	if w.runUntil(anchoringLimit, released) {
		each(old, (*node).kill)
	}
	heal()
	w.awaitLevel(joiner, commitLimit)
	w.within(anchoringLimit, "the old set may stop", released)
}

// Small joiners borrow the state, and the old validators' custody anchors the carry. The borrowers then become the whole set.
func TestLeaversStayWhileTheNewSetHasOnlyALoan(t *testing.T) {
	t.Parallel()
	for name, byReset := range map[string]bool{"in a block": false, "by a reset": true} {
		t.Run(name, func(t *testing.T) {
			once(t, 0, func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery = 1, 1, 1024 }, func(w *world) {
				c := w.coldThirdAfter(10, usualStake)
				w.wallets.stopped = true
				joiner, heal := c.joiners[0], c.withholdHistory()
				joiner.start()
				w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
				_, lent := joiner.process.store.Loan()
				w.expect(lent, "the joiner has no loan")
				resume := w.drop(func(_, _ *node, m *wire.Message) bool { return byReset && m.Proposal != nil })
				w.runFor(5 * time.Second)
				w.register(joiner.key, 20*usualStake)
				each(c.warm, func(n *node) { w.register(n.key, 0) })
				if byReset {
					w.awaitReset()
				}
				resume()
				w.stopLeaversWhenTold(c.warm, joiner, heal)
			})
		})
	}
}
