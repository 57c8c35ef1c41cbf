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
