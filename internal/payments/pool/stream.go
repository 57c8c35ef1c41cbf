package pool

import (
	"encoding/binary"

	"harbor.example/kestrel/chain"
)

// Proposed holds back the own payments that are in a proposed batch from Forward,
// and lets go of those held back before. Nil lets go of all.
func (p *Pool) Proposed(batch *chain.Batch) {
	// A false match only delays a payment by a block, so part of the signature will do.
	tag := func(payment *chain.Payment) uint64 { return binary.LittleEndian.Uint64(payment.Signature[:]) }
	var proposed map[uint64]struct{}
	if own, _ := p.Len(); own > 0 && batch != nil {
		proposed = make(map[uint64]struct{}, batch.Len())
		for i := range batch.Len() {
			payment := batch.Payment(i)
			proposed[tag(&payment)] = struct{}{}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.proposed = batch
	for i := range p.own.payments {
		o := &p.own.payments[i]
		_, o.proposed = proposed[tag(&o.Payment)]
	}
	p.own.rescan()
}

// Stream returns, in binary form, up to most of the checked offers that it has
// not yet returned for this slot. If fewer than least are new, it returns none.
func (p *Pool) Stream(slot uint64, least, most int) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	var fresh []*offer
	for i := range p.offers.checked {
		if o := &p.offers.checked[i]; o.streamed != slot {
			fresh = append(fresh, o)
		}
	}
	if fresh = fresh[:min(len(fresh), most)]; len(fresh) < least {
		return nil
	}
	raw := make([]byte, 0, len(fresh)*chain.PaymentSize)
	for _, o := range fresh {
		raw, o.streamed = o.Append(raw), slot
	}
	return raw
}
