package pool

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func (r *rig) expectTickets(want ...chain.Time) {
	r.t.Helper()
	if got := r.senders[key(1)].tickets; !slices.Equal(got, want) {
		r.t.Fatalf("the tickets are %v, want %v", got, want)
	}
}

func TestTicketsStayWithTheirPaymentsWhenOthersLeave(t *testing.T) {
	r, expiring := newRig(t, roomy), pay(1, 1)
	expiring.Expires = 5
	for now, p := range []chain.Payment{pay(1, 0), expiring, pay(1, 2), pay(1, 3)} {
		r.hand(chain.Time(now), p)
	}
	r.block(4, pay(1, 0))
	r.expectTickets(1, 2, 3)
	r.block(10_000)
	r.expectTickets(2, 3)
}

func TestAPaymentInARunNeitherTakesNorGivesATicket(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(0, pay(1, 2))
	r.hand(1, pay(1, 0))
	expect(t, r.cut(1, roomy), pay(1, 0))
	r.hand(2, pay(1, 1))
	r.expectTickets(1, 0, 2)
	r.hand(3, rival(pay(1, 0)))
	r.expectTickets(3, 0, 2)
}
