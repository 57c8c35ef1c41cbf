package sim

import (
	"testing"
	"time"
)

func TestRegisteringAgainBuysNoLongRunOfTurns(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	bought := 0
	for seed := range uint64(24) {
		p := quietPlan(seed)
		p.coalition, p.byzantine, p.epoch, p.healedFor = true, 1, restfulEpoch, 30*time.Second
		result := simulate(p, nil, func(w *world) {
			w.runFor(time.Second)
			w.demandProgress(payments)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		bought += result.Counts["coalition: register again for a better draw"]
	}
	if bought == 0 {
		t.Error("no coalition registered again")
	}
}
