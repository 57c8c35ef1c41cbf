package sim

import (
	"testing"
	"time"
)

// After a power cut a node holds every batch and votes, seconds before its ledger has crossed them.
func TestAProposerWhoseLedgerIsReplayingCostsNoWholeRound(t *testing.T) {
	t.Parallel()
	onceSuited(t, func(p *plan) { p.validators, p.epoch = 7, 10*time.Second }, func(w *world) bool {
		w.commitBlocks(2)
		release := w.holdProofs()
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.commitBlocks(6)
		for _, n := range w.nodes {
			n.kill()
		}
		w.awaitReset()
		release()
		// The fork block and one that carries come before the first fresh batch.
		fresh := w.model.checkpoint().Height + 3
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
