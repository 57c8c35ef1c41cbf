package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// Two liars of seven vouch to two joiners and not to the third, which must then replay the orphans. They help the
// carry to end, and then stop voting, but go on saying that they hold the ledger. Every block needs the third joiner.
func TestFalseClaimsToTheLedgerStopNoIdleBlock(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for seed := range uint64(4) {
		once(t, seed, fullBatches, func(w *world) {
			c := w.coldThirdAfterFullBatches(80)
			var d *deserters
			d = c.desert(false, func(to *node, m *wire.Message) bool {
				d.armed = w.model.head().Fork == 1 && !w.model.head().Carrying
				if m.Status != nil && to == c.joiners[2] {
					m.Status = new(*m.Status)
					m.Status.Vouches = nil
				}
				return false
			})
			each(c.joiners, (*node).start)
			w.within(2*commitLimit, "the liars leave", func() bool { return d.height > 0 })
			gap := longestGap(w, 20*time.Second, func() chain.Height { return statusOf(c.warm[3]).HeadHeight })
			t.Logf("the longest gap was %s", gap)
			w.expect(statusOf(c.joiners[2]).Height < d.height-1, "the joiner caught up too soon")
			w.expect(gap <= commitLimit, "no block came for %s", gap)
			tip := w.model.head().Tip
			w.within(time.Minute, "a fresh batch", func() bool { return w.model.head().Tip != tip })
			w.expectNoneRevoked()
		})
	}
}

// No batch of over a quarter of max_batch gets through, and a liar says that it lacks the ledger,
// so an idle block follows each failure. Batches must still shrink until they commit.
func TestAFalseClaimToLackTheLedgerStopsNoPayment(t *testing.T) {
	t.Parallel()
	once(t, 0, fullBatches, func(w *world) {
		w.commitBlocks(6)
		z := w.takeOver(w.nodes[:1], func() bool { return false })
		w.drop(func(from, to *node, m *wire.Message) bool {
			if from.byzantine && m.Status != nil && !z.allowed[m] {
				status := *m.Status
				status.Held = 0
				z.send(from, to, &wire.Message{Status: &status})
			}
			return from.byzantine && !z.allowed[m]
		})
		lost := 0
		w.drop(func(_, _ *node, m *wire.Message) bool {
			if m.Batch != nil && int(m.Batch.Header.Count) > w.plan.maxBatch/4 {
				m.Batch, lost = nil, lost+1
			}
			return m.Part != nil
		})
		w.runFor(2 * time.Second)
		var last *payment
		for nonce := range uint64(w.plan.maxBatch) {
			last = w.smallPayment(payingWallets, nonce)
			each(w.nodes[1:4], func(n *node) { n.process.submit(last) })
		}
		w.within(2*time.Minute, "the payments commit", func() bool { return w.hasCommitted(last) })
		w.expect(lost > 0, "no batch was too large")
	})
}
