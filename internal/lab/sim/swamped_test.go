//go:build faults

package sim

import (
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// Only some variations swamp a relay for long, so whether TestSeedsThatOnceFailed passes this plan shows little.
func TestABurstAndAFloodDoNotStallAThinGraph(t *testing.T) {
	t.Parallel()
	for variation, result := range must.Get(ReadPlan("testdata/regressions/seed-303000218-load.toml")).Sweep(0, 12, 3) {
		if v := result.Violation; v != nil {
			t.Errorf("variation %d: %.600v", variation, v.Error())
		}
	}
}
