package pool

import "testing"

func TestARunWithRoomStopsAtAGap(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(1, pay(1, 0), pay(1, 2))
	expect(t, r.cut(2, 10), pay(1, 0))
}

// More senders wait than are read at once, so the first one's newest payment must wait for the last one's.
func TestASendersNewPaymentWaitsForOthersOlderOnes(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(1, pay(0, 0))
	for sender := range stretch {
		r.hand(2, pay(1+sender, 0))
	}
	r.hand(3, pay(0, 1))
	r.cut(4, stretch+1)
	expect(t, r.cut(5, roomy), pay(0, 1))
}
