package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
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

func TestClientsHearOfNoResetThatNoQuorumHasSaved(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.relay = false }, func(w *world) {
		w.resetReadOnlyBy(w.nodes[:2])
		h := w.nodes[0].process.history
		before := h.Chain()
		_, err := h.Block(before.Height)
		w.expect(before.Ready && before.Fork == 0 && len(h.Incidents.Resets()) == 0, "clients see %+v, and the resets %v", before, h.Incidents.Resets())
		w.expect(errors.Is(err, history.ErrBusy), "a read of the newest block gives %v", err)

		w.endFaults()
		w.within(commitLimit, "clients hear of the reset", func() bool { return h.Chain().Fork == 1 })
		w.expect(h.Incidents.Resets()[0].LastDiscarded == before.Height, "the resets are %v", h.Incidents.Resets())
	})
}

// Such a node has not replayed the discarded blocks, and so can answer for neither fork.
func TestANodeThatStartsOnAResetIsReadyOnlyOnceThatLasts(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		w.commitBlocks(2)
		deliver := w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Status == nil || m.Status.SavedReset.IsZero() {
				return false
			}
			unsaved, status := *m, *m.Status
			unsaved.Status, status.SavedReset = &status, chain.Hash{}
			w.transmit(from.process, to, &unsaved)
			return true
		})
		w.resetNow()
		w.runFor(5 * time.Second)
		n := w.nodes[0]
		n.process.kill()
		n.start()
		w.expect(!w.runUntil(3*time.Second, func() bool { return n.running() && n.process.answers() }), "it is ready")
		deliver()
		w.awaitLevel(n, commitLimit)
	})
}
