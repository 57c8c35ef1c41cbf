package pool

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// siftAtOnce is how many offers leave their queues under one hold of the lock.
const siftAtOnce = 256

// Unchecked returns how many offered payments wait for a Check and could still fit in the batch.
func (p *Pool) Unchecked() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.offers.queued+p.offers.lined, p.room())
}

// Checked returns how many offered payments have been checked.
func (p *Pool) Checked() int { return len(view(p, &p.offers.checked)) }

func (p *Pool) room() int { return max(0, p.limits.Batch-p.offers.filled) }

// Check verifies up to most offered payments, so that a Turn or Select can take
// them. It spends nothing on repeats, used nonces, unknown senders, payments behind
// a gap, or any beyond a batch's worth. It waits for any Check under way, so that a
// Select after it misses nothing. Only EndTurn waits while it verifies.
func (p *Pool) Check(most int) {
	p.checking.Lock()
	defer p.checking.Unlock()
	offers := p.takeReady(most)
	if p.followRuns() {
		offers = append(offers, p.takeReady(most-len(offers))...)
	}
	if len(offers) == 0 {
		return
	}
	claims := make([]chain.Claim, 0, len(offers))
	for i := range offers {
		if !offers[i].own {
			claims = append(claims, offers[i].Claim(p.chainID))
		}
	}
	forged := p.verifier.Forged(claims)

	p.scan.Lock()
	defer p.scan.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	l, claim := &p.offers, -1
	l.checked = grow(l.checked, len(offers))
	for i := range offers {
		o := &offers[i]
		if !o.own {
			claim++
		}
		if len(forged) > 0 && forged[0] == claim {
			forged = forged[1:]
			l.barredUntil[o.peer.Key] = o.arrived.Add(barTime)
			p.lineup.dropForged(o)
		} else if l.checked = append(l.checked, *o); o.fills() {
			l.filled++
		}
	}
	p.countLineup()
}

// takeReady lines offers up until most are worth verifying, or none is queued.
func (p *Pool) takeReady(most int) []offer {
	p.scan.Lock()
	defer p.scan.Unlock()
	p.mu.Lock()
	most = min(most, p.room())
	proposed, queued := p.proposed, p.offers.queued
	p.proposed = nil
	p.mu.Unlock()

	line := &p.lineup
	if proposed != nil {
		line.follow(proposed)
	}
	line.ready = grow(line.ready, min(queued, most))
	var offers []offer
	// What arrives meanwhile is left, so that a flood can't keep this going.
	for ; queued > 0 && len(line.ready) < most; queued -= siftAtOnce {
		p.mu.Lock()
		offers = p.offers.dequeue(offers[:0], siftAtOnce)
		p.mu.Unlock()
		for i, account := range p.offerAccounts(offers) {
			if o := &offers[i]; account.Nonce != ledger.NoAccount && o.Nonce >= account.Nonce && ledger.Timely(&o.Payment, o.arrived) {
				o.balance, o.rationed = account.Balance, p.opensScarce(&o.Payment)
				line.add(o, account.Nonce)
			} else {
				line.dropped = append(line.dropped, o.peer)
			}
		}
	}
	n := min(most, len(line.ready))
	offers, line.ready = line.ready[:n:n], line.ready[n:]

	p.mu.Lock()
	defer p.mu.Unlock()
	p.countLineup()
	return offers
}
