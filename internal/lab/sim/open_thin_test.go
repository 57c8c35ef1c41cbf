//go:build faults

package sim

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// About one variation in three fails, so whether TestSeedsThatOnceFailed passes this plan shows little.
func TestOpenABurstAndAFloodStallAThinGraph(t *testing.T) {
	t.Parallel()
	var wrong error
	for variation, result := range must.Get(ReadPlan("testdata/regressions/seed-303000218-load.toml")).Sweep(0, 12, 3) {
		if v := result.Violation; v != nil && v.Check != checkPayments && v.Check != checkNormalWait {
			t.Errorf("variation %d: %.600v", variation, v.Error())
		} else if v != nil {
			wrong = fmt.Errorf("variation %d: %.200v", variation, v.Error())
		}
	}
	openbug.Expect(t, wrong)
}
