package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

func TestEmptyBlocksAreNotProgress(t *testing.T) {
	t.Parallel()
	p := quietPlan(0)
	p.healedFor = 30 * time.Second
	noWallets(&p) // only the probe's holder then has a payment, and the other proposers' batches get through
	result := simulate(p, nil, func(w *world) {
		w.drop(func(_, _ *node, m *wire.Message) bool {
			proposesPayments := m.Proposal != nil && m.Proposal.Batch != nil && m.Proposal.Batch.Count > 0
			return proposesPayments || len(m.Payments) > 0 || len(m.Handed) > 0 || len(m.Run) > 0 || m.Shard != nil
		})
		w.runFor(time.Second)
		w.demandProgress(payments)
	})
	// With fewer blocks, a stalled chain could be what failed the check.
	if v := result.Violation; v == nil || v.Check != checkPayments || result.Counts["block committed"] < 8 {
		t.Errorf("after %d blocks, the violation was %v", result.Counts["block committed"], v)
	}
}
