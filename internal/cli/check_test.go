package cli

import (
	"testing"

	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/load"
)

func TestACheckPassesOnlyIfNothingIsLostOrUnchecked(t *testing.T) {
	surveyed, unsurveyed := check.Part{Record: new(load.Record), Survey: new(check.Survey)}, check.Part{Record: new(load.Record)}
	if verdict(&check.Report{PromisesHeld: true}) != nil || thoroughness(check.Evidence{Parts: []check.Part{surveyed}}) != nil {
		t.Error("a clean check failed")
	}
	if verdict(&check.Report{PromisesHeld: true, Lost: 1}) == nil {
		t.Error("a lost payment passed")
	}
	if thoroughness(check.Evidence{Parts: []check.Part{surveyed, unsurveyed}}) == nil {
		t.Error("an unchecked ledger passed")
	}
}
