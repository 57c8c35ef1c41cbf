package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// resetReadOnlyBy brings a reset that the other nodes can't read until the faults end. Peers must not relay the log.
func (w *world) resetReadOnlyBy(readers []*node) {
	w.commitBlocks(2)
	for _, n := range w.nodes {
		n.cutFromAnchor = !slices.Contains(readers, n)
	}
	w.undos = append(w.undos, func() { each(w.nodes, func(n *node) { n.cutFromAnchor = false }) })
	w.resetNow()
	w.runFor(5 * time.Second)
	for _, n := range readers {
		w.expect(n.savedFork == 1, "%s has not saved the reset", n)
	}
}

func TestNobodySignsForAResetThatNoQuorumHasSaved(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.relay = false }, func(w *world) {
		w.resetReadOnlyBy(w.nodes[:2])
		for _, n := range w.nodes {
			w.expect(n.signatures.first[1] == 0, "%s has signed the fork block", n)
		}
		w.endFaults()
		w.demandProgress(payments)
	})
}

// After a restore, the reset that was lost and the next true one can open forks of the same number.
func TestPeersThatSavedAnotherResetDoNotCount(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.relay = false }, func(w *world) {
		lone := w.nodes[0]
		w.resetReadOnlyBy([]*node{lone})
		for _, n := range w.nodes[1:] {
			w.transmit(n.process, lone, &wire.Message{Status: &wire.Status{Fork: 1, SavedReset: chain.Hash{1}}})
		}
		w.runFor(time.Second)
		w.expect(lone.signatures.first[1] == 0, "it has signed the fork block")
	})
}
