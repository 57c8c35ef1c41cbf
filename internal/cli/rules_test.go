package cli

import (
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

func TestADrasticChangeOfRulesNeedsItsFlag(t *testing.T) {
	inForce := (&chain.Genesis{Fee: 1, Epoch: time.Minute, BlockInterval: time.Second, MaxValidators: 150, MaxBatch: 1 << 19}).Rules().Settings()
	inForce["of_a_later_release"] = "on"
	for name, values := range map[string]struct{ mild, drastic string }{
		"fee": {"100", "101"}, "opening_fee": {"99", "9000000000000000000"}, "new_accounts": {"100", "1"},
		"max_batch": {"10000", "1"}, "order_table": {"1000000", "1"},
		"max_validators": {"4", "3"}, "epoch": {"4s", "1001ms"}, "block_interval": {"15s", "30s"},
	} {
		drastic := chain.Settings{name: values.drastic}
		refusal := drasticFlag{}.checkMild(inForce, drastic)
		if refusal == nil || !strings.Contains(refusal.Error(), name) || (drasticFlag{true}).checkMild(inForce, drastic) != nil {
			t.Errorf("%v: got %v", drastic, refusal)
		}
		if err := (drasticFlag{}).checkMild(inForce, chain.Settings{name: values.mild}); err != nil {
			t.Error(err)
		}
	}
}

func TestAChangeCanBeDrasticBesideOneThatIsToCome(t *testing.T) {
	rules := api.Rules{InForce: (&chain.Genesis{Epoch: time.Minute, BlockInterval: time.Second}).Rules().Settings()}
	rules.Changes = []api.Enactment{{RuleChange: chain.RuleChange{Set: chain.Settings{"block_interval": "10s"}}}}
	for epoch, drastic := range map[string]bool{"11s": true, "40s": false} {
		if err := (drasticFlag{}).checkMildThroughout(rules, chain.Settings{"epoch": epoch}); (err != nil) != drastic {
			t.Errorf("an epoch of %s: %v", epoch, err)
		}
	}
}

func TestAnEpochMustHoldFourIdleBlocks(t *testing.T) {
	inForce := (&chain.Genesis{Epoch: time.Minute, BlockInterval: 100 * time.Millisecond}).Rules().Settings()
	for epoch, drastic := range map[string]bool{"1s": true, "4s": false} {
		if err := (drasticFlag{}).checkMild(inForce, chain.Settings{"epoch": epoch}); (err != nil) != drastic {
			t.Errorf("an epoch of %s: %v", epoch, err)
		}
	}
}
