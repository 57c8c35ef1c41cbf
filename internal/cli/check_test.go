package cli

import (
	"testing"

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
