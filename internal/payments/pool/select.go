package pool

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// Select returns up to limit checked payments for a batch on the present head:
// the salvaged ones, then the checked offers, then own payments. A payment that came
// before its sender's earlier nonces follows them. It removes nothing.
func (p *Pool) Select(now chain.Time, limit int) []chain.Payment {
	p.scan.Lock()
	defer p.scan.Unlock()
	p.mu.Lock()
	checked, own := p.offers.checked, p.own.payments
	if p.offers.queued > p.limits.Batch/16 && len(checked) > 0 {
		own = nil // in a backlog they take their turn as offers
	}
	p.mu.Unlock()

	order := p.salvagedFirst(now, limit, len(checked)+len(own))
	for i, next := range p.offerNonces(checked) {
		order.add(&checked[i].Payment, next)
	}
	if !order.full() {
		for i, next := range p.ownNonces(own) {
			order.add(&own[i].Payment, next)
		}
	}
	payments := make([]chain.Payment, len(order.picked))
	for i, payment := range order.picked {
		payments[i] = *payment
	}
	return payments
}

// NextSalvaged returns, in binary form, the salvaged payments that Select would take, for another
// proposer. They end before the first whose sender has no account yet: that proposer would drop
// it, and let later ones pass.
func (p *Pool) NextSalvaged(now chain.Time, limit int) []byte {
	p.scan.Lock()
	defer p.scan.Unlock()
	order := p.salvagedFirst(now, limit, 0)
	lent := order.picked[:cmp.Or(order.beforeNewSender, len(order.picked))]
	raw := make([]byte, 0, len(lent)*chain.PaymentSize)
	for _, payment := range lent {
		raw = payment.Append(raw)
	}
	return raw
}

// salvagedFirst starts an order with the salvaged payments, sized for some others too. It needs scan.
func (p *Pool) salvagedFirst(now chain.Time, limit, others int) *order {
	order := newOrder(now, limit, len(p.salvaged)+others)
	order.addSalvaged(p.salvaged, p.nonces(p.salvaged))
	return order
}

// An order lines payments up for one batch. Of rivals for a nonce, the first added wins.
type order struct {
	now    chain.Time
	limit  int
	picked []*chain.Payment
	// next is each known sender's nonce after the picked payments.
	next map[chain.Key]uint64
	// early holds payments that wait for an earlier nonce.
	early map[place]*chain.Payment
	// beforeNewSender counts the picks before the first sender whose account one of them opens, or is 0.
	beforeNewSender int
}

type place struct {
	from  chain.Key
	nonce uint64
}

func newOrder(now chain.Time, limit, size int) *order {
	size = max(0, min(size, limit))
	return &order{
		now: now, limit: limit, picked: make([]*chain.Payment, 0, size),
		next: make(map[chain.Key]uint64, size), early: map[place]*chain.Payment{},
	}
}

func (o *order) full() bool { return len(o.picked) >= o.limit }

func (o *order) add(payment *chain.Payment, ledgerNext uint64) {
	if o.full() || !ledger.Timely(payment, o.now) {
		return
	}
	from := payment.From
	next, seen := o.next[from]
	if !seen {
		if next = ledgerNext; next == ledger.NoAccount {
			return
		}
	}
	if at := (place{from, payment.Nonce}); payment.Nonce > next && o.early[at] == nil {
		o.early[at] = payment
	}
	for payment != nil && payment.Nonce == next && !o.full() {
		o.picked = append(o.picked, payment)
		next++
		payment = o.early[place{from, next}]
	}
	o.next[from] = next
}

// addSalvaged also admits a sender whose account an earlier pick would open.
// Putting it off for a batch could leave its payees short, and void their receipts.
func (o *order) addSalvaged(payments []chain.Payment, nonces []uint64) {
	payees := map[chain.Key]struct{}{}
	for i := 0; i < len(payments) && !o.full(); i++ {
		payment, next := &payments[i], nonces[i]
		if _, paid := payees[payment.From]; paid && next == ledger.NoAccount {
			next, o.beforeNewSender = 0, cmp.Or(o.beforeNewSender, len(o.picked))
		}
		before := len(o.picked)
		o.add(payment, next)
		for _, picked := range o.picked[before:] {
			payees[picked.To] = struct{}{}
		}
	}
}
