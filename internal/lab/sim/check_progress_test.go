package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

func TestEmptyBlocksAreNotProgress(t *testing.T) {
	p := quietPlan(0)
	p.healedFor = 30 * time.Second
	noWallets(&p) // only the probe's holder then has a payment, and the other proposers' batches get through
	result := simulate(p, nil, func(w *world) {
		w.drop(func(_, _ *node, m *wire.Message) bool {
			return len(m.Payments) > 0 || (m.Batch != nil && m.Batch.Header.Count > 0) || m.Shard != nil
		})
		w.runFor(time.Second)
		w.demandProgress(payments)
	})
	if v := result.Violation; v == nil || v.Check != checkPayments || result.Counts["block committed"] < 2 {
		t.Errorf("after %d blocks, the violation was %v", result.Counts["block committed"], v)
	}
}
