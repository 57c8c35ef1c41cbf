//go:build faults

package sim

import (
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// Only some variations swamp a relay for long, so whether TestSeedsThatOnceFailed passes this plan shows little.
func TestABurstAndAFloodDoNotStallAThinGraph(t *testing.T) {
	t.Parallel()
	saved := must.Get(ReadPlan("testdata/regressions/seed-303000218-load.toml"))
	playHeavy(t, 12, func(t *testing.T, variation uint64) {
		if v := saved.Replay(variation).Violation; v != nil {
			t.Errorf("%.600v", v.Error())
		}
	})
}
