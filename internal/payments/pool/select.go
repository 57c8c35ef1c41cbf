package pool

import "harbor.example/kestrel/chain"

// Select returns up to limit checked payments for a batch on the present head:
// the fallback's, then the checked offers, then the runs', then own payments. A payment that came
// before its sender's earlier nonces follows them, and those that pay no fee are rationed.
// It removes nothing.
func (p *Pool) Select(now chain.Time, limit int) []chain.Payment {
	p.scan.Lock()
	defer p.scan.Unlock()
	p.mu.Lock()
	checked, runs, own := p.offers.checked, p.runs, p.own.payments
	if p.offers.queued > p.limits.Batch/16 && len(checked) > 0 {
		own = nil // in a backlog they take their turn as offers
	}
	p.mu.Unlock()

	order := p.owedFirst(now, limit, len(checked)+len(own))
	if p.paused.Load() {
		checked, runs, own = nil, nil, nil
	}
	for i, account := range p.offerAccounts(checked) {
		order.add(candidate{Payment: &checked[i].Payment}, account)
	}
	for ; len(runs) > 0 && !order.full(); runs = runs[1:] {
		waiting := runs[0].candidates(nil)
		for i, account := range p.accountsOf(waiting) {
			order.add(waiting[i], account)
		}
	}
	if !order.full() {
		for i, account := range p.ownAccounts(own) {
			order.add(candidate{Payment: &own[i].Payment}, account)
		}
	}
	order.addHeld()
	return order.payments()
}

func (o *order) payments() []chain.Payment {
	payments := make([]chain.Payment, len(o.picked))
	for i, c := range o.picked {
		payments[i] = *c.Payment
	}
	return payments
}
