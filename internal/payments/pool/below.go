package pool

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// WantedFromBelow takes payments that a follower has passed up, and returns those that are worth a check and a Submit.
// Anyone can follow, so they get no more than a client's would, and they leave the last quarter of the room to this node's clients.
func (p *Pool) WantedFromBelow(now chain.Time, sent ledger.Lot, d Delivery) ledger.Lot {
	sent = sent.Only(func(i int) bool {
		return sent.Payments[i].CheckForm() == nil && (!d.Notice || HasNoRank(&sent.Payments[i]))
	})
	wanted, follower := make([]bool, sent.Len()), &holders{key: d.From, below: true}
	p.visit(sent, func(i int, a *arrival) {
		if HasNoRank(a.Payment) {
			p.noteBelow(a.top, follower)
		}
		payment, its, taken := a.Payment, a.its, p.counts.Posted+p.limit/4
		switch held := a.held(); {
		case (held != nil && held.posted && (!d.Notice || held.hasWonBelow())) || its.Nonce == ledger.NoAccount:
		case isOrder(payment):
			wanted[i] = p.worthHolding(now, payment, its) && a.hasRoomAsOrder(taken, p.limit) && p.hasRoomAsCancel(a, p.orders.postedCancels*4/3, p.limit)
		case payment.Nonce >= its.Nonce && p.timely(payment, now):
			wanted[i] = payment.Nonce-its.Nonce < min(horizon(taken, p.limit), uint64(4*p.limit)) || a.top.isCancelledBy(payment)
		}
	})
	return sent.Only(func(i int) bool { return wanted[i] })
}

// SubmitFromBelow is SubmitLot for the payments that a follower has passed up. It sends again what is refused.
func (p *Pool) SubmitFromBelow(now chain.Time, lot ledger.Lot, d Delivery) {
	follower := &holders{key: d.From, below: true}
	p.visit(lot, func(_ int, a *arrival) {
		payment, id, top := a.Payment, *a.id, a.top
		if isOrder(payment) {
			_ = p.submitOrder(now, a)
			return
		}
		if p.wonBelow(now, top, payment, d.From) {
			return
		}
		if d.Notice && top != nil && p.refuse(now, a) == nil {
			p.dropBeneath(top, func(e *entry) bool { return e.id == id }) // so that it goes on top again
		}
		_ = p.submitByNonce(now, a)
		e := p.senderOf(payment.From).at(payment.Nonce)
		if !payment.IsVoid() {
			p.noteBelow(e, follower)
		}
		if !d.Notice {
			return
		}
		if e != nil && e.id == id && !e.hasWonBelow() {
			p.announce(e)
			p.count(e, -1)
			e.notice.follower = d.From
			p.count(e, 1)
		}
	})
}

// HasNoRank reports that only a notice can tell an upstream that a payment beats its rivals. Voids and orders show that themselves.
func HasNoRank(payment *chain.Payment) bool { return !isOrder(payment) && !payment.IsVoid() }

// hasWonBelow reports that a follower has sent a payment as a notice, so it has ousted a rival there or further down.
func (e *entry) hasWonBelow() bool {
	return e != nil && e.notice != nil && e.notice.follower != chain.Key{}
}

// wonBelow reports that a follower's winner stays on top, although a rival has come from some node. Copies of the loser
// climb other branches of the tree at any pace, so their time of arrival says nothing.
func (p *Pool) wonBelow(now chain.Time, top *entry, rival *chain.Payment, from chain.Key) bool {
	return top.hasWonBelow() && top.notice.follower != from && !rival.IsVoid() && !p.expired(&top.Payment, now)
}

// Lag is about how long payments queue for a batch, or 0 if the last batch left none waiting.
func (p *Pool) Lag(now chain.Time) time.Duration {
	if p.hadRoom.Load() {
		return 0
	}
	return min(max(now.Sub(chain.Time(p.reached.Load())), Patience), longestWait)
}

// HearOfLag takes a validator's Lag. A follower sees no runs, and would take every payment that queues for overdue.
func (p *Pool) HearOfLag(lag time.Duration) { p.lagAbove.Store(int64(min(max(lag, 0), longestWait))) }
