package pool

import (
	"testing"

	"harbor.example/kestrel/internal/payments/history/historytest"
)

// The wage that had funded the rent is in an orphan that no node in reach has.
func TestOpenAResentPaymentFailsBeforeItsHolderReturns(t *testing.T) {
	r := newOrderRig(t, roomy)
	rent := r.Pay(1, 2, historytest.Balance+900, 0)
	r.expectOpenFailure(r.selected(rent), rent)
}
