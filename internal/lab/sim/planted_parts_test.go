package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

// A liar sends an empty last part for a turn that is its own, just before a registration draws the turns again.
// If that part were kept, the honest validator that gets the turn would draft it and propose it as its own.
func TestPartsDoNotOutliveTheDrawThatLetThemIn(t *testing.T) {
	t.Parallel()
	const payments = 5
	once(t, 0, func(p *plan) { noWallets(p); p.epoch, p.maxValidators = time.Hour, 4 }, func(w *world) {
		for planted := 0; planted < 3; {
			w.commitBlocks(17)
			head := w.model.head()
			w.expect(w.nudgeStake(), "the anchor refused a registration")
			var moving *wire.Proposal
			w.awaitSent(func(_, _ *node, m *wire.Message) bool {
				if p := m.Proposal; moving == nil && p != nil && p.Header.Cursor > head.Cursor {
					moving = p
				}
				return moving != nil
			})
			height, log := moving.Header.Height+1, w.anchor.authority.Log()
			liar, victim := w.nodeOf(log.Rota(0, head.Cursor, height)[0]), w.nodeOf(log.Rota(0, moving.Header.Cursor, height)[0])
			if liar == victim {
				continue
			}
			planted++
			step := &pack.Step{Parent: moving.Header.Tip, Time: w.now, Last: true}
			part, shards := w.signPart(liar, height, 0, step.Encode(), 1)
			part.Round = 0
			part.Signature = liar.key.Sign(part.Claim(w.chainID).Digest)
			liar.process.Broadcast(&wire.Message{Part: part, Shard: &shards[0]})
			w.within(commitLimit, "the cursor moves", func() bool { return w.model.head().Height+1 == height })
			w.payAt(victim, planted, payments)
			w.expectNextBatchOf(payments)
			w.expect(w.model.head().Height == height && victim.process.replica.Status().Counters.ExtraRounds == 0, "a round failed")
		}
	})
}
