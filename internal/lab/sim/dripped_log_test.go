package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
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
		asGuest(joiner, 0, &wire.Message{Entries: w.model.log[:1]})
		hushed := w.drop(func(_, to *node, m *wire.Message) bool { return to == joiner && len(m.Entries) > 0 })
		w.runFor(3 * time.Second) // an empty node at first takes nothing from peers
		hushed()
		p := joiner.process
		log, answers := p.replica.Anchor(), 0
		for ; log.Len() < summary.Len(); answers++ {
			held := anchor.Prefix{Len: log.Len(), Hash: log.Hash()}
			asGuest(joiner, 0, &wire.Message{Entries: w.model.log[held.Len : held.Len+1]})
			p.later(50*time.Millisecond, func() {
				p.input(func() {
					w.must(p.replica.Poll.TakeSummary(&remote.Page{Summary: summary, Bridge: summary.BridgeFrom(held, w.chainID, w.anchor.key)}))
					w.must(p.replica.Poll.TakeEntries(&remote.Page{Entries: w.model.log[held.Len : held.Len+4]}))
				})
			})
			w.runFor(100 * time.Millisecond)
		}
		w.expect(log.First() == summary.Last.Index && answers == 2, "after %d answers it holds the log from entry %d", answers, log.First())
		slow()
		joiner.cutFromAnchor = false
		joiner.askAnchorAgain()
		w.awaitLevel(joiner, commitLimit)
	})
}

// The anchor can neither continue nor bridge a log that ends in a gap left by its restore. So a guest that
// got an old part of the log to an empty node first could strand it, and again each time that it was emptied.
func TestAGuestDoesNotChooseWhereAnEmptyNodeStarts(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { withLateJoiner(p); p.summaries = anchor.Period{Batches: p.snapshotEvery} }, func(w *world) {
		w.commitBlocks(20)
		joiner, old := w.nodes[4], w.anchor.authority.Summary()
		w.commitBlocks(20)
		w.expect(w.anchor.authority.Summary().Len() > old.Len(), "no newer summary")
		w.drop(func(_, to *node, _ *wire.Message) bool { return to == joiner })
		joiner.cutFromAnchor = true
		for _, offer := range []*wire.Message{{Summary: old}, {Entries: w.model.log[:old.Len()]}} {
			joiner.start()
			asGuest(joiner, 0, nil)
			asGuest(joiner, 0, offer)
			w.runFor(time.Second) // the anchor's first answer is on its way
			held := joiner.process.replica.Anchor().Len()
			w.expect(held == 0, "its log ends at entry %d", held)
			joiner.kill()
		}
	})
}
