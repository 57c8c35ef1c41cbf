package cli

import (
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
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

func TestACheckFailsIfItLeftOutNodesOrFinalBlocks(t *testing.T) {
	record := &load.Record{Finals: []load.Final{{Final: api.Final{Height: 2}}}}
	for want, inspection := range map[string]*check.Inspection{
		"":               {Chain: make([]check.Link, 2)},
		"only up to 1":   {Chain: make([]check.Link, 1)},
		"http://c.test ": {Chain: make([]check.Link, 2), LeftOut: []string{"http://c.test"}},
		"failed 3 of":    {Chain: make([]check.Link, 2), Errors: map[api.Code]int{api.CodeGone: 9, api.CodeNotFound: 9, api.CodeOverloaded: 3}},
	} {
		err := thoroughness(check.Evidence{Parts: []check.Part{{Record: record, Inspection: inspection}}})
		if (err == nil) != (want == "") || (err != nil && !strings.Contains(err.Error(), want)) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestACheckHoldsTheWorstFinalWaitToItsLimit(t *testing.T) {
	limited := checkCommand{MaxWorstFinal: 2 * time.Second}
	for wait, passes := range map[check.Seconds]bool{2: true, 2.001: false, check.Forever: false} {
		if err := limited.punctuality(&check.Report{WorstFinalP99: wait, Proved: check.Proved{Verified: 1}}); (err == nil) != passes {
			t.Errorf("a wait of %s: %v", wait, err)
		}
	}
	if limited.punctuality(&check.Report{}) == nil {
		t.Error("a run with no verified receipt passed")
	}
}

func TestAnOutageIsTwoRisingTimes(t *testing.T) {
	if got, err := parseOutage("1800000000-1800000007.5"); err != nil || got.From.Unix() != 18e8 || got.To.Sub(got.From) != 7500*time.Millisecond {
		t.Errorf("got %v, %v", got, err)
	}
	for _, text := range []string{"", "5", "5-", "7-5", "noon-9"} {
		if _, err := parseOutage(text); err == nil {
			t.Errorf("%q passed", text)
		}
	}
}
