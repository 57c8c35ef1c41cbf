package sim

import (
	"testing"
	"time"
)

// restoreBehind leaves one node, which is off, as the only holder of some committed blocks. The others come back
// on copies of their disks that were made after the checkpoint, and so look sound. It returns at their fork block.
func (w *world) restoreBehind(holder *node, restored []*node) {
	w.commitBlocks(3)
	w.untilHealed(w.holdProofs())
	w.commitBlocks(1)
	each(restored, (*node).takeBackup)
	w.commitBlocks(3)
	w.awaitLevel(holder, commitLimit)
	each(w.nodes, (*node).cutPower)
	each(restored, func(n *node) { restore(n)() })
	w.within(commitLimit, "a fork block", func() bool { return w.model.head().Fork == 1 })
}

func TestASilentHolderHasTheWholeWaitForReports(t *testing.T) {
	t.Parallel()
	for name, holder := range map[string]int{"a validator": 3, "a follower": 4} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(p *plan) { p.manyLostDisks, p.epoch, p.spares = true, 10*time.Minute, holder-3 }, func(w *world) {
				w.restoreBehind(w.nodes[holder], w.nodes[:holder])
				w.runFor(reportWait - time.Second)
				w.nodes[holder].start()
				w.commitBlocks(6)
				w.expectNoneRevoked()
			})
		})
	}
}
