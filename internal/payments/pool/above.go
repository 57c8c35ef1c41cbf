package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// NoteLeft says that a follower has left an upstream, which may keep any payment that is here, or that one here has ousted.
func (p *Pool) NoteLeft(upstream chain.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	holder, longer := &holders{key: upstream, given: true}, map[*holders]*holders{}
	for _, s := range p.all {
		for e := range s.waiting.between(0, noNonce) {
			if longer[e.holders] == nil { // entries that shared a list go on sharing it
				longer[e.holders] = e.holders.with(holder)
			}
			e.holders = longer[e.holders]
			if e.beneath != nil {
				p.oweNotice(e, upstream)
			}
		}
	}
}

// Holders returns the peers that may have a payment which is here, or a rival of one.
func (p *Pool) Holders() map[chain.Key]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	keys, seen := map[chain.Key]bool{}, map[*holders]bool{}
	for _, s := range p.all {
		for e := range s.waiting.between(0, noNonce) {
			for h := e.holders; h != nil && !seen[h]; h = h.rest {
				keys[h.key], seen[h] = true, true
			}
			if e.notice != nil {
				for _, key := range e.notice.misled {
					keys[key] = true
				}
			}
		}
	}
	return keys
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
