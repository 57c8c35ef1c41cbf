package pool

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestARunWithRoomStopsAtAGap(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(1, pay(1, 0), pay(1, 2))
	expect(t, r.cut(2, 10), pay(1, 0))
}

// More senders wait than are read at once, so the first one's newest payment must wait for the last one's.
func TestASendersNewPaymentWaitsForOthersOlderOnes(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(1, pay(0, 0))
	for sender := range sendersAtOnce {
		r.hand(2, pay(1+sender, 0))
	}
	r.hand(3, pay(0, 1))
	r.cut(4, sendersAtOnce+1)
	expect(t, r.cut(5, roomy), pay(0, 1))
}

func TestTicketsPassOnlyAlongPaymentsWithNoGap(t *testing.T) {
	r := newRig(t, roomy)
	tickets := func() []chain.Time { return r.senders[key(1)].tickets }
	for _, step := range []struct {
		payment chain.Payment
		want    []chain.Time
	}{
		{pay(1, 3), []chain.Time{0}},
		{pay(1, 4), []chain.Time{0, 1}},
		{pay(1, 0), []chain.Time{2, 0, 1}},
		{pay(1, 1), []chain.Time{2, 3, 0, 1}},
		{pay(1, 2), []chain.Time{0, 1, 2, 3, 4}},
		{rival(pay(1, 1)), []chain.Time{0, 2, 3, 4, 5}},
	} {
		r.hand(slices.Max(step.want), step.payment)
		if !slices.Equal(tickets(), step.want) || r.senders[key(1)].line != nil && r.senders[key(1)].since != step.want[0] {
			t.Fatalf("after nonce %d the tickets are %v, want %v", step.payment.Nonce, tickets(), step.want)
		}
	}
}
