package chain_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

func firstRules() chain.Rules {
	key := keys.TestWallet("rules", 0).Public()
	return (&chain.Genesis{Anchor: key, FeeAccount: key, Epoch: time.Minute, BlockInterval: time.Second, MaxValidators: 10, MaxBatch: 100}).Rules()
}

func TestRulesThatWouldHaltTheChainAreRefusedByName(t *testing.T) {
	nobody := strings.Repeat("0", 64)
	for name, values := range map[string][]string{
		"fee": {"-1", "1.5", "", "9223372036854775808"}, "fee_account": {"abc", nobody}, "max_batch": {"0"}, "order_table": {"0"},
		"block_interval": {"-1s", "1m", "1"}, "epoch": {"0s", "1s", "10000h"}, "max_validators": {"0", "2049"},
		"protocol": {"4", "7"}, "anchor_key": {nobody}, "escrow": {"yes", "true"}, "max_outflow": {"-1"}, "colour": {"red"},
	} {
		for _, value := range values {
			if _, err := firstRules().With(chain.Settings{name: value}); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("%s=%s: got %v", name, value, err)
			}
		}
	}
}

func TestEveryRuleCanBeChangedAlone(t *testing.T) {
	other := keys.TestWallet("rules", 1).Public().String()
	values := chain.Settings{
		"fee": "2", "fee_account": other, "opening_fee": "9", "new_accounts": "5", "max_batch": "7", "order_table": "64",
		"block_interval": "250ms", "epoch": "30s", "max_validators": "4", "protocol": "6", "anchor_key": other,
		"escrow": "true", "max_outflow": "100", "suspend_after": "1m0s", "close_after": "1h0m0s",
	}
	before := firstRules()
	before.MaxOutflow = 1
	for _, name := range chain.RuleNames() {
		change := chain.Settings{name: values[name]}
		if after, err := before.With(change); err != nil || !maps.Equal(after.Since(before), change) {
			t.Errorf("%v changed %v: %v", change, after.Since(before), err)
		}
	}
}

func TestRulesAreReadBackFromTheirSettings(t *testing.T) {
	if read, err := (chain.Rules{}).Overlay(firstRules().Settings()); err != nil || read != firstRules() {
		t.Errorf("got %+v, %v", read, err)
	}
}

func TestAChangesIDCoversItsChainAndEveryField(t *testing.T) {
	seen := map[chain.Hash]bool{new(chain.RuleChange).ID(chain.Hash{1}): true}
	for _, c := range []chain.RuleChange{
		{}, {Number: 1}, {Prev: chain.Hash{1}}, {Log: chain.Hash{1}}, {NoticeMS: 1},
		{Set: chain.Settings{"fee": "1"}}, {Set: chain.Settings{"fee": "2"}}, {Set: chain.Settings{"fee1": ""}},
	} {
		if id := c.ID(chain.Hash{}); seen[id] {
			t.Errorf("%+v shares its ID", c)
		} else {
			seen[id] = true
		}
	}
}
