package chain

import (
	"strings"
	"testing"
)

func soundRules() LedgerRules {
	return (&Genesis{Fee: 1, FeeAccount: Key{7}, MaxBatch: 100}).LedgerRules()
}

func TestRulesThatNoChainCanRunOnAreRefusedByName(t *testing.T) {
	if err := soundRules().Check(); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*LedgerRules){
		"fee":          func(r *LedgerRules) { r.Fee = MaxFee + 1 },
		"fee_account":  func(r *LedgerRules) { r.FeeAccount = Key{} },
		"opening_fee":  func(r *LedgerRules) { r.OpeningFee = MaxFee + 1 },
		"new_accounts": func(r *LedgerRules) { r.NewAccounts = 0 },
		"max_batch":    func(r *LedgerRules) { r.MaxBatch = 0 },
		"order_table":  func(r *LedgerRules) { r.OrderTable = MaxOrderTable + 1 },
	} {
		rules := soundRules()
		spoil(&rules)
		if err := rules.Check(); err == nil || !strings.HasPrefix(err.Error(), name+" is ") {
			t.Errorf("a bad %s gives %v", name, err)
		}
	}
}
