package pool

import (
	"cmp"
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// Select returns up to limit checked payments for a batch on the present head:
// the salvaged ones, then the checked offers, then own payments. A payment that came
// before its sender's earlier nonces follows them, and those that pay no fee are rationed.
// It removes nothing.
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
	if p.paused.Load() {
		checked, own = nil, nil
	}
	for i, account := range p.offerAccounts(checked) {
		order.add(candidate{Payment: &checked[i].Payment}, account)
	}
	if !order.full() {
		for i, account := range p.ownAccounts(own) {
			order.add(candidate{Payment: &own[i].Payment}, account)
		}
	}
	order.addHeld()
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
	order := p.newOrder(now, limit, len(p.salvaged)+others)
	order.addSalvaged(p.salvaged, p.nonces(p.salvaged))
	return order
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
		o.add(candidate{payment, true}, chain.Account{Nonce: next, Balance: math.MaxUint64})
		for _, picked := range o.picked[before:] {
			payees[picked.To] = struct{}{}
		}
	}
}
