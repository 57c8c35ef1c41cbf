package pool

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A Delivery is how some payments came from a peer.
type Delivery struct {
	From chain.Key
	At   chain.Time
	// Notice says that they only take the place of rivals, now or later. Otherwise they are for this node to spread.
	Notice bool
}

// Wanted takes payments that a peer has sent, and returns those that are worth a check.
func (p *Pool) Wanted(now chain.Time, sent ledger.Lot, d Delivery) ledger.Lot {
	wanted, _ := p.adopt(now, sent, d, false)
	return sent.Only(func(i int) bool { return wanted[i] })
}

// Own keeps checked payments that a peer has sent. It returns how many more of its own then have no gap before them.
func (p *Pool) Own(now chain.Time, checked ledger.Lot, d Delivery) (freed int) {
	_, freed = p.adopt(now, checked, d, true)
	return freed
}

// adopt takes the payments that are here already, and the others too if they are checked. It reports which others it has room for.
func (p *Pool) adopt(now chain.Time, lot ledger.Lot, d Delivery, checked bool) (wanted []bool, freed int) {
	wanted = make([]bool, lot.Len())
	peer := &holders{key: d.From}
	p.visit(lot, func(i int, a *arrival) {
		payment, account := a.Payment, a.its.Account
		if isOrder(payment) {
			wanted[i] = !d.Notice && p.adoptOrder(now, a, checked)
			if wanted[i] && checked {
				freed++
			}
			return
		}
		if account.Nonce == ledger.NoAccount || payment.Nonce < account.Nonce || !p.timely(payment, now) {
			return
		}
		e := a.top
		switch top := e; {
		case top != nil && top.id == lot.IDs[i]:
			e.noteHolder(peer)
		case top.find(lot.IDs[i]) != nil || p.outranks(now, top, payment, d.At) || p.wonBelow(now, top, payment, d.From):
			if !top.IsVoid() || !payment.IsVoid() {
				p.noteMisled(top, d.From)
			}
		case !p.takesRival(now, top, payment) || (!top.isCancelledBy(payment) && payment.Nonce-account.Nonce >= horizon(p.counts.Owned, p.ownerLimit())):
			return
		case !checked:
			wanted[i] = true
			return
		default:
			e = p.insert(now, a)
			e.arrived = d.At
			// Only voids have an order that all nodes share, so another notice is passed on only for a client's payment, which it ousts once.
			if top != nil && (e.IsVoid() || !d.Notice || top.accepted) {
				p.succeed(e, top)
			}
			e.noteHolder(peer)
			if top == nil && !d.Notice && e.Nonce < e.sender.gap {
				freed += int(e.sender.gap - e.Nonce)
			}
			p.answerFor(now, e)
		}
		p.follow(now, e.sender, account)
		if !d.Notice {
			p.own(e)
			p.publishVoid(e) // its own node may lack links to the other owners
		} else if !e.posted && !e.owned {
			p.own(e)
			e.guards = true
		}
		p.settleGain(e.sender)
	})
	return wanted, freed
}

// ownerLimit is larger than the clients', so that even a busy owner keeps what other nodes have accepted.
// When the clients' room grows, this one grows only by their own payments in it, which take no more memory.
func (p *Pool) ownerLimit() int {
	return 2*p.leastLimit + min(p.limit-p.leastLimit, p.postedAndOwned)
}

func (p *Pool) own(e *entry) {
	e.guards = false
	if !e.owned {
		p.count(e, -1)
		e.owned = true
		p.count(e, 1)
	}
	if isOrder(&e.Payment) && e.stage == notOwned {
		e.moveTo(stageFor(e, ""))
	}
}
