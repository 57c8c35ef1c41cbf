package pool

import (
	"testing"
	"unsafe"
)

// A full pool has two million of each, and the allocator rounds each up to a size like these.
func TestAWaitingPaymentStaysSmall(t *testing.T) {
	if e, order, nonce := unsafe.Sizeof(entry{}), unsafe.Sizeof(payer{}), unsafe.Sizeof(sequence{}); e > 320 || order > 256 || nonce > 288 {
		t.Errorf("an entry takes %d bytes, a payer %d and a sequence %d", e, order, nonce)
	}
}

func TestARoomThatHasGrownForClientsHoldsNoMoreForPeers(t *testing.T) {
	const least, grown = 100, 1000
	r := newRig(t, least)
	r.limit = grown
	hand := func(from int) {
		for sender := range 2 * grown {
			r.hand(0, pay(from+sender, 0))
		}
	}
	hand(10 * grown)
	for sender := range grown {
		r.submit(0, pay(sender, 0))
	}
	r.HandOver(0, ToOwners, 0, &onlyOwner{})
	hand(20 * grown)
	if waiting := r.Stats().Waiting; waiting != grown+2*least {
		t.Errorf("%d wait, want %d", waiting, grown+2*least)
	}
	for sender := range 2 * least {
		r.nonces[key(10*grown+sender)]++
	}
	r.block(0)
	r.limit = grown
	if hand(30 * grown); r.Stats().Waiting != grown+least {
		t.Errorf("the clients leave peers room for %d, want %d", r.Stats().Waiting-grown, least)
	}
}
