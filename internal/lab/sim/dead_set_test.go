package sim

import (
	"fmt"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/slow"
)

// The old set must die just before the heal, which a whole sweep of the group's seeds can miss.
func TestAGroupRemovesADeadOldSet(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, anchors := range []int{1, 3, 5} {
		trace, err := replayText(t, fmt.Sprintf(`options = {seed = %d, validators = 4, group = true}
plan = {anchors = %[1]d, spares = 2, late_spares = 0, byzantine = 0, max_validators = 6, epoch = '3s', healed_for = '0s', pests = []}
[schedule]
faults = [{at = '15s', fault = 'dead old set'}]
reset = {provoked_at = '0s'}
heal = {at = '15.5s'}`, anchors), 0)
		if err != nil || !strings.Contains(trace, "dead old set removed") {
			t.Errorf("with %d members, the run did not get past a dead old set; its error is %v", anchors, err)
		}
	}
}
