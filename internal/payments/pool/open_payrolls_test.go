//go:build faults

package pool

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/tx"
)

// Each block has all that the owner spreads.
func TestOpenAPayrollOpensAccountsPastTheRation(t *testing.T) {
	const seconds = 5
	r := newOrderRig(t, roomy)
	allowed := openingBurst + seconds*r.Store.HeadRules().NewAccounts + chain.MaxRoom
	rows := make([]tx.Transfer, allowed+10_000)
	for i := range rows {
		rows[i] = tx.Transfer{To: key(1 + i), Amount: 1}
	}
	r.block()
	before := r.Store.HeadSize()
	r.hand(handles(r.Payer(0).Payroll("wages", r.Now.Seconds(), rows))...)
	for range seconds {
		r.block(r.cut(r.Genesis.MaxBatch/2, 1)...)
	}
	var wrong error
	if opened := r.Store.HeadSize() - before; opened > allowed {
		wrong = fmt.Errorf("%d accounts opened in %d s, and the burst, the rule and one more step allow %d", opened, seconds, allowed)
	}
	openbug.Expect(t, wrong)
}
