package pool

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

func TestOpenNoRuleLimitsTheRateOfLastingRecords(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.Amend(func(rules *chain.LedgerRules) { rules.Fee, rules.NewAccounts = 0, 1 })
	r.block()
	for n := range openingBurst/tx.MaxOperations + 2 {
		r.block(r.Payer(0).Shaped(txtest.Imports, n, r.Now.Seconds()))
	}
	r.hand(r.Payer(0).Shaped(txtest.Imports, openingBurst, r.Now.Seconds()))
	var wrong error
	if len(r.cut(roomy, 1)) > 0 {
		wrong = errors.New("a thousand more records may enter at once, after a whole burst of them")
	}
	openbug.Expect(t, wrong)
}
