package pool

import (
	"encoding/binary"

	"harbor.example/kestrel/chain"
)

// Proposed holds back the forwarded payments that are in a proposed batch from Forward and Spread,
// and lets go of those held back before. Nil lets go of all.
func (p *Pool) Proposed(batch *chain.Batch) {
	// A false match only delays a payment by a block, so part of the signature will do.
	const signatureAt = chain.PaymentSize - len(chain.Signature{})
	tag := func(signature []byte) uint64 { return binary.LittleEndian.Uint64(signature) }
	proposed := map[uint64]bool{}
	if batch != nil {
		p.mu.Lock()
		for i := range p.own.payments {
			if o := &p.own.payments[i]; o.sent != 0 {
				proposed[tag(o.Signature[:])] = false
			}
		}
		p.mu.Unlock()
		for i := 0; i < batch.Len() && len(proposed) > 0; i++ {
			t := tag(batch.Body[i*chain.EntrySize+signatureAt:])
			if _, own := proposed[t]; own {
				proposed[t] = true
			}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.proposed = batch
	for i := range p.own.payments {
		o := &p.own.payments[i]
		o.proposed = proposed[tag(o.Signature[:])]
	}
	p.own.rescan()
}
