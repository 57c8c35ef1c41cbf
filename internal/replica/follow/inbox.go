package follow

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
)

type parcel struct {
	pool.Delivery
	payments []byte
}

// An inbox has the payments from below that wait for a check, in the order in which they came.
type inbox struct {
	parcels []parcel
	bytes   int
}

// add drops what finds no room. The sender still holds that, and sends it again.
func (b *inbox) add(p parcel) {
	fits, _ := chain.CutList(p.payments, postsHeld-b.bytes/chain.PaymentSize)
	if len(fits) == 0 {
		return
	}
	if len(b.parcels) == 0 || b.parcels[len(b.parcels)-1].Delivery != p.Delivery {
		b.parcels = append(b.parcels, parcel{Delivery: p.Delivery})
	}
	last := &b.parcels[len(b.parcels)-1]
	last.payments, b.bytes = append(last.payments, fits...), b.bytes+len(fits)
}

// take returns the inbox's part of one check.
func (b *inbox) take() (taken []parcel) {
	emptied := 0
	for room := postsAtOnce * chain.PaymentSize; room > 0 && emptied < len(b.parcels); {
		first := &b.parcels[emptied]
		some, rest := chain.CutList(first.payments, room/chain.PaymentSize)
		taken, first.payments = append(taken, parcel{first.Delivery, some}), rest
		room, b.bytes = room-len(some), b.bytes-len(some)
		if len(first.payments) == 0 {
			emptied++
		}
	}
	b.parcels = slices.Delete(b.parcels, 0, emptied)
	return taken
}
