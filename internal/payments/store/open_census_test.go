package store_test

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

// One reset takes a census, and an account is then opened for good. After a second, a hostile old set says that a gift had opened it.
func TestOpenAnOrphanChargesForAnAccountThatOpenedBetweenTwoResets(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	f.amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 })
	f.census()
	f.fresh(f.payStranger(5, 1, 0))
	f.Finalize(f.Head().Height)
	gift := f.payStranger(0, 10, 0)
	f.owe(opened(gift))
	f.replay(2)
	var wrong error
	if fee := f.charged[gift.ID(f.ChainID)]; fee == 0 {
		t.Fatal("the gift did not enter")
	} else if fee > 1 {
		wrong = fmt.Errorf("it paid %d in fees, where 1 was due", fee)
	}
	openbug.Expect(t, wrong)
}
