package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// NoteLeft says that a follower has left an upstream, which may keep any payment that is here, or that one here has ousted.
func (p *Pool) NoteLeft(upstream chain.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	holder := &holders{key: upstream}
	for _, s := range p.all {
		for e := range s.waiting.between(0, noNonce) {
			e.holders = e.holders.with(holder)
			if e.beneath != nil {
				p.noteMisled(e, upstream)
			}
		}
	}
}

// Corrections has a key for each peer that is owed a notice. It gives each at most so many payments, of those
// that were offered after a mark. Voids are left out, since every validator is told of them.
func (p *Pool) Corrections(after uint64, most int) map[chain.Key][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	owed := map[chain.Key][]byte{}
	for _, e := range slices.Concat(p.notices.fresh, p.notices.repeating) {
		if e.gone || e.IsVoid() {
			continue
		}
		for _, peer := range e.notice.misled {
			payments := owed[peer]
			if e.mark > after && len(payments) < most*chain.PaymentSize {
				payments = e.Append(payments)
			}
			owed[peer] = payments
		}
	}
	return owed
}

// HasWon reports that a payment has ousted a rival here or below, and that only a notice can say so.
func (p *Pool) HasWon(payment *chain.Payment) bool {
	if !HasNoRank(payment) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.senderOf(payment.From).at(payment.Nonce)
	return e != nil && e.Payment == *payment && (e.beneath != nil || e.hasWonBelow())
}
