package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

func TestProposerThatHangsAfterTheForkBlockCostsUnderTwoSeconds(t *testing.T) {
	t.Parallel()
	play(t, 5, func(p *plan) { p.validators, p.maxValidators, p.paymentGap = 7, 7, 100*time.Millisecond }, func(w *world) {
		w.resetNow()
		log := w.anchor.authority.Log()
		forkBlock, _ := log.ForkBlock(1)
		hung := w.nodeOf(log.Rota(1, forkBlock.Cursor, forkBlock.Height+1).Proposer(0))
		// Its vote for the fork block still goes out, so it seems well.
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
			return from == hung && (m.Proposal != nil || (m.Status != nil && m.Status.Fork == 1 && m.Status.Height >= forkBlock.Height))
		}))
		w.within(time.Second, "the fork block commits", func() bool { return w.model.head().Fork == 1 })
		w.within(1900*time.Millisecond, "the next block commits", func() bool { return w.model.head().Height > forkBlock.Height })
		w.expectNoneRevoked()
	})
}

func TestHungProposerIsGivenUpASecondAfterItsBatchWasDue(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.validators, p.maxValidators, p.paymentGap = 7, 7, 100*time.Millisecond }, func(w *world) {
		w.commitBlocks(3)
		height := w.model.head().Height
		hung := w.nodeOf(w.rota(0, height+1)[0])
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
			return from == hung && (m.Status == nil || m.Status.Height >= height)
		}))
		due := w.now/1000*1000 + 1000
		w.commitBlocks(1)
		w.expect(w.now.Sub(due) < 1400*time.Millisecond, "the block came %s after it was due", w.now.Sub(due))
	})
}
