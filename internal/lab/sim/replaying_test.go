package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// killAllUntilAReset leaves many batches unanchored, and returns the height at which the first fresh one can come.
func (w *world) killAllUntilAReset() (fresh chain.Height) {
	w.commitBlocks(2)
	release := w.holdProofs()
	w.expect(w.nudgeStake(), "the anchor refused a registration")
	w.commitBlocks(9)
	for _, n := range w.nodes {
		n.kill()
	}
	w.awaitReset()
	release()
	return w.model.checkpoint().Height + 3 // after the fork block and one that carries
}

// After a power cut a node holds every batch and votes, seconds before its ledger has crossed them.
func TestAProposerWhoseLedgerIsReplayingCostsNoWholeRound(t *testing.T) {
	t.Parallel()
	onceSuited(t, func(p *plan) { p.validators, p.epoch = 7, 10*time.Second }, func(w *world) bool {
		fresh := w.killAllUntilAReset()
		slow := w.nodeOf(w.rota(1, fresh).Proposer(0))
		if slow.id == w.rota(1, fresh).Proposer(1) {
			return false
		}
		slow.ledgerBusyUntil = w.now.Add(10 * time.Second)
		for _, n := range w.nodes {
			n.start()
		}
		w.within(commitLimit, "the carry", func() bool { return w.model.head().Fork == 1 && w.model.head().Height == fresh-1 })
		carried := w.now
		w.within(commitLimit, "the end of the carry", func() bool { return !w.model.head().Carrying })
		wait := w.now.Sub(carried)
		t.Logf("the first fresh batch committed %s after the carried ones", wait)
		w.expect(w.model.head().Height == fresh && wait < time.Second, "the carry ended at height %d of %d, after %s", w.model.head().Height, fresh, wait)
		return true
	})
}

// A node drops the runs that come while its ledger is replaying, and their origin sends them again only six blocks later.
func TestTheFirstNodeToBeReadySpreadsNothingThatOthersWouldDrop(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) {
		spreadingSet(p)
		p.validators, p.epoch, p.extraWallets = 10, 10*time.Second, 1
	}
	onceSuited(t, shape, func(w *world) bool {
		fresh, first := w.killAllUntilAReset(), w.nodes[0]
		for turn := range 4 {
			if w.rota(1, fresh).Proposer(chain.Round(turn)) == first.id || w.rota(1, fresh+chain.Height(turn)).Proposer(0) == first.id {
				return false
			}
		}
		for _, n := range w.nodes {
			if n != first {
				n.ledgerBusyUntil = w.now.Add(3 * time.Second)
			}
			n.start()
		}
		w.within(commitLimit, "the carry", func() bool { return w.model.head().Height == fresh-1 && first.process.history.Chain().Ready })
		last := w.payAt(first, payingWallets, 100)
		began := w.now
		w.within(commitLimit, "the payments commit", func() bool { return w.hasCommitted(last) })
		t.Logf("they waited %s", w.now.Sub(began))
		w.expect(w.model.head().Height <= fresh+1, "they committed at height %d, and the carry could end at %d", w.model.head().Height, fresh)
		return true
	})
}
