package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

// A bridge starts at the log that a node had when it asked. A guest hands a joiner one true entry
// while each answer is on its way, so that none fits and the joiner must read and hold the whole log.
func TestDrippedEntriesDoNotKeepAJoinerFromTheSummary(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { withLateJoiner(p); p.summaries = anchor.Period{Batches: p.snapshotEvery} }, func(w *world) {
		w.commitBlocks(100)
		joiner, summary := w.nodes[4], w.anchor.authority.Summary()
		joiner.cutFromAnchor = true
		slow := w.drop(func(_, to *node, m *wire.Message) bool { return to == joiner && m.Summary != nil })
		joiner.start()
		asGuest(joiner, 0, nil)
		p := joiner.process
		log, answers := p.replica.Anchor(), 0
		for ; log.Len() < summary.Len(); answers++ {
			held := anchor.Prefix{Len: log.Len(), Hash: log.Hash()}
			asGuest(joiner, 0, &wire.Message{Entries: w.model.log[held.Len : held.Len+1]})
			p.later(50*time.Millisecond, func() {
				p.input(func() {
					w.must(p.replica.AnchorSummary(summary, summary.BridgeFrom(held, w.chainID, w.anchor.key)))
					w.must(p.replica.AnchorEntries(w.model.log[held.Len : held.Len+4]))
				})
			})
			w.runFor(100 * time.Millisecond)
		}
		w.expect(log.First() == summary.Last.Index && answers <= 2, "after %d answers it holds the log from entry %d", answers, log.First())
		slow()
		joiner.cutFromAnchor = false
		joiner.askAnchorAgain()
		w.awaitLevel(joiner, commitLimit)
	})
}
