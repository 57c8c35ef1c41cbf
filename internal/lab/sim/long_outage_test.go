package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
)

// A registration falls due while the anchor is down, and its block is far past the checkpoint.
func TestALongBacklogIsSoonFinalAfterAnOutage(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	playWithGroup(t, 2, 3, func(p *plan) { p.epoch, p.paymentGap, p.snapshotEvery = time.Minute, time.Second, 1024 }, func(w *world, g *anchorGroup) {
		release := w.holdProofs()
		w.commitBlocks(anchor.MaxProof + 12)
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.runFor(w.plan.epoch)
		g.killAll()
		w.runFor(3 * time.Minute)
		release()
		g.each((*anchorMember).start)
		began, tip := w.now, w.model.head().Tip
		w.within(commitLimit, "the backlog is final", func() bool { return w.model.checkpoint().Tip.Seq >= tip.Seq })
		t.Logf("it took %s", w.now.Sub(began))
		w.expect(w.model.fork() == 0, "there was a reset")
	})
}
