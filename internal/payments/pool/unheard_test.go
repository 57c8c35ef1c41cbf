package pool

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

// The wage that had funded the rent is in an orphan that no node in reach has.
func TestAResentOrderWaitsForItsHolder(t *testing.T) {
	r := newOrderRig(t, roomy)
	rent := r.PayOrder(r.Order(0, "", "rent"), historytest.Balance+900)
	r.pool.NoteUnheard(r.Now)
	r.hand(rent)
	r.block()
	expect(t, r.pool.linedUp(r.Now, rent))
	expect(t, r.cut(roomy, 1))
	r.pool.NoteUnheard(0)
	r.block()
	expect(t, r.pool.linedUp(r.Now, rent), rent)
	expect(t, r.cut(roomy, 1), rent)
}

func TestNoOrderFromAfterTheResetWaitsForAHolder(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.pool.NoteUnheard(r.Now.Add(-time.Second))
	overdraft := r.PayOrder(r.Order(0, "", "rent"), historytest.Balance+900)
	expect(t, r.pool.linedUp(r.Now, overdraft), overdraft)
}

func TestOpenAResentNoncePaymentFailsBeforeItsHolderReturns(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.pool.NoteUnheard(r.Now)
	var wrong error
	if len(r.pool.linedUp(r.Now, r.Pay(1, 2, historytest.Balance+900, 0))) > 0 {
		wrong = errors.New("a revoked payment that had paid fails")
	}
	openbug.Expect(t, wrong)
}
