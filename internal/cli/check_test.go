package cli

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/load"
)

func TestACheckPassesOnlyIfNothingIsLostOrUnchecked(t *testing.T) {
	inspected, uninspected := check.Part{Record: new(load.Record), Inspection: new(check.Inspection)}, check.Part{Record: new(load.Record)}
	if verdict(&check.Report{PromisesHeld: true}) != nil || thoroughness(check.Evidence{Parts: []check.Part{inspected}}) != nil {
		t.Error("a clean check failed")
	}
	if verdict(&check.Report{PromisesHeld: true, Lost: 1}) == nil {
		t.Error("a lost payment passed")
	}
	if thoroughness(check.Evidence{Parts: []check.Part{inspected, uninspected}}) == nil {
		t.Error("an unchecked ledger passed")
	}
}

func TestACheckHoldsTheWorstFinalWaitToItsLimit(t *testing.T) {
	limited := checkCommand{MaxWorstFinal: 2 * time.Second}
	for wait, passes := range map[check.Seconds]bool{2: true, 2.001: false, check.Forever: false} {
		if err := limited.punctuality(&check.Report{WorstFinalP99: wait}); (err == nil) != passes {
			t.Errorf("a wait of %s: %v", wait, err)
		}
	}
}
