package pool

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// WantedFromBelow takes payments that a follower has passed up, and returns those that are worth a check and a Submit.
// Anyone can follow, so they get no more than a client's would, and they leave the last quarter of the room to this node's clients.
func (p *Pool) WantedFromBelow(now chain.Time, sent ledger.Lot) ledger.Lot {
	sent = sent.Only(func(i int) bool { return sent.Payments[i].CheckForm() == nil })
	wanted := make([]bool, sent.Len())
	p.visit(sent, func(i int, its prospect) {
		payment, taken := &sent.Payments[i], p.counts.Posted+p.limit/4
		switch held := p.holding(payment, sent.IDs[i]); {
		case (held != nil && held.posted) || its.Nonce == ledger.NoAccount:
		case isOrder(payment):
			wanted[i] = p.worthHolding(now, payment, its) && p.hasRoomForOrder(payment, taken, p.limit)
		case payment.Nonce >= its.Nonce && p.timely(payment, now):
			wanted[i] = payment.Nonce-its.Nonce < min(horizon(taken, p.limit), uint64(4*p.limit)) || p.senders.Get(payment.From).at(payment.Nonce).isCancelledBy(payment)
		}
	})
	return sent.Only(func(i int) bool { return wanted[i] })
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
