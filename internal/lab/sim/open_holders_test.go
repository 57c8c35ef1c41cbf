package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/openbug"
)

// One of four stops, and the rest lose their data while an honest proof is on its way. A hostile prover can send one later.
func TestOpenABatchThatAllItsHoldersLoseIsAnchored(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.manyLostDisks, p.paymentGap = true, 2*time.Second }
	openbug.Expect(t, firstMiss(t, 10, checkCustody, shape, func(w *world) error {
		survivor, losers := w.nodes[0], w.nodes[1:]
		w.commitBlocks(3)
		w.anchor.uploadTime = 1500 * time.Millisecond
		w.awaitLevel(survivor, commitLimit)
		survivor.kill()
		held := w.model.head().Tip.Seq + 1
		w.within(time.Minute, "a batch commits without it", func() bool { return w.model.head().Tip.Seq > held })
		w.runFor(time.Second)
		if w.model.checkpoint().Tip.Seq > held {
			return nil // the proof has already arrived
		}
		each(losers, func(n *node) { n.replaceDisks(disk.NewMemory(), nil) })
		lost := w.model.head().Tip.Seq
		w.runFor(w.anchor.uploadTime) // or their renewal would overtake the proof
		each(w.nodes, (*node).start)
		if !w.runUntil(anchoringLimit, func() bool { return w.model.checkpoint().Tip.Seq > lost }) {
			return fmt.Errorf("batch %d is final and nobody has it, so none followed in %s", w.model.checkpoint().Tip.Seq, anchoringLimit)
		}
		return nil
	}))
}
