package pool

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func (r *rig) expectTickets(want ...chain.Time) {
	r.t.Helper()
	s := r.senderOf(key(1))
	if got := slices.Sorted(slices.Values(s.tickets)); !slices.Equal(got, want) || (s.line != nil && s.since != want[0]) {
		r.t.Fatalf("the tickets are %v, want %v; its place is %d", got, want, s.since)
	}
}

func TestTicketsCountOnlyWithNoGapBeforeThem(t *testing.T) {
	r := newRig(t, roomy)
	for now, step := range []struct {
		payment chain.Payment
		want    []chain.Time
	}{
		{pay(1, 3), nil},
		{pay(1, 4), nil},
		{pay(1, 0), []chain.Time{2}},
		{pay(1, 1), []chain.Time{2, 3}},
		{pay(1, 2), []chain.Time{0, 1, 2, 3, 4}},
		{rival(pay(1, 1)), []chain.Time{0, 1, 2, 3, 4}},
	} {
		r.hand(chain.Time(now), step.payment)
		r.expectTickets(step.want...)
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
	r.hand(10_000, pay(1, 1))
	r.expectTickets(2, 3, 10_000)
}

// Otherwise old payments behind a head that keeps expiring would buy their sender one place after another.
func TestASpentTicketComesBackOnlyWithItsPayment(t *testing.T) {
	r, expiring := newRig(t, roomy), pay(1, 1)
	expiring.Expires = 5
	r.hand(0, pay(1, 2))
	r.hand(1, expiring, pay(1, 0))
	expect(t, r.cut(1, 1), pay(1, 0))
	r.expectTickets(1, 1)
	r.Recall(2, r.runs)
	r.expectTickets(0, 1, 1)
	r.block(10_000, r.cut(2, 1)...)
	r.hand(10_000, pay(1, 1))
	r.expectTickets(1, 10_000)
}
