package pool

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

// oweSweep revokes a payment of all that the fee account had, of which 50 were an opening fee that the new fork does not charge.
func (r *orderRig) oweSweep() (sweep chain.Payment) {
	r.Amend(func(rules *chain.LedgerRules) { rules.FeeAccount, rules.OpeningFee = r.Wallets[3].Public(), 50 })
	sweep = r.Pay(3, 2, historytest.Balance+50, 0)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(r.Pay(0, 1, 10, 0), sweep)})
	r.pool.NoteAllRead(true)
	return sweep
}

func TestTheFeeAccountsRevokedPaymentWaitsForNewFees(t *testing.T) {
	r := newOrderRig(t, roomy)
	sweep := r.oweSweep()
	if _, entered := r.proposeFor(5)[sweep]; entered || !r.refuses(sweep) {
		t.Fatal("a proposer or a voter lets it fail")
	}
	opening := r.Pay(4, 0, 1, 0)
	opening.To = key(1)
	r.block(r.Signed(opening))
	if !r.proposeFor(1)[sweep] {
		t.Error("it has not paid")
	}
}

func TestTheFeeAccountsRevokedPaymentLeavesNoGapIfNoFeesCome(t *testing.T) {
	r := newOrderRig(t, roomy)
	sweep := r.oweSweep()
	if _, entered := r.proposeFor(55)[sweep]; !entered {
		t.Error("it never entered")
	}
}

func TestOpenTheFeeAccountsRevokedPaymentFailsIfNoFeesCome(t *testing.T) {
	r := newOrderRig(t, roomy)
	sweep := r.oweSweep()
	var wrong error
	if !r.proposeFor(55)[sweep] {
		wrong = errors.New("a revoked payment that had paid has not paid again")
	}
	openbug.Expect(t, wrong)
}
