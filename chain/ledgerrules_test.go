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

// The audit's own reading of docs/ledger-bytes.md gives the same hash.
func TestAChangeKeepsItsBytes(t *testing.T) {
	change := LedgerChange{3, 1000, LedgerRules{Fee: 5, FeeAccount: Key{7}, OpeningFee: 100, NewAccounts: 8, MaxBatch: 9, OrderTable: 10}}
	batch := Batch{Body: change.Body()}
	if read, ok := batch.LedgerChange(); !ok || read != change {
		t.Errorf("it is read as %+v, %t", read, ok)
	}
	if got := (Amendments{{4, 2000, change}}).Hash().String(); got != "17e932b8b2c9ba233c0e95dd575dd0dc44490066db93ef0bf5f53899879c343b" {
		t.Errorf("its hash is %s", got)
	}
	for i := range batch.Body {
		batch.Body[i] ^= 0x80
		if read, ok := batch.LedgerChange(); ok && read == change {
			t.Errorf("byte %d counts for nothing", i)
		}
		batch.Body[i] ^= 0x80
	}
}
