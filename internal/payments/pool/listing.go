package pool

import "harbor.example/kestrel/chain"

// Waiting returns a sender's payments for up to so many nonces from one on, by rising nonce and with their rivals.
func (p *Pool) Waiting(sender chain.Key, from uint64, nonces int) (payments []chain.Payment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.senderOf(sender)
	if s == nil {
		return nil
	}
	for e := range s.waiting.between(from, noNonce) {
		if nonces <= 0 {
			break
		}
		nonces--
		for ; e != nil; e = e.beneath {
			payments = append(payments, e.Payment)
		}
	}
	return payments
}
