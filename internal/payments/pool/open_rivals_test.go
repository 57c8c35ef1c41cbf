package pool

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func TestOpenAFollowerCorrectsOnlySixteenFormerUpstreams(t *testing.T) {
	const left = 17
	r := newRig(t, roomy)
	r.submit(0, pay(1, 1))
	for upstream := range left {
		r.NoteLeft(key(100 + upstream))
	}
	r.submit(1000, rival(pay(1, 1)))
	var wrong error
	if told := len(r.Corrections(0, roomy)); told < left-1 {
		t.Fatalf("it tells only %d", told)
	} else if told < left {
		wrong = fmt.Errorf("%d of %d former upstreams hear of the newer rival", told, left)
	}
	openbug.Expect(t, wrong)
}

// The wage that had funded the rent is in an orphan that no node in reach has.
func TestOpenAResentPaymentFailsBeforeItsHolderReturns(t *testing.T) {
	r := newOrderRig(t, roomy)
	rent := r.Pay(1, 2, historytest.Balance+900, 0)
	r.expectOpenFailure(r.selected(rent), rent)
}
