package sim

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	checkOrderOnce = "an order enters once"
	checkStops     = "no row follows its stop"
	checkOutcomes  = "an order's outcome is true"
)

// checkDebt judges a payment that is entering a chain by what its workers meant, and not by the ledger's rule.
func (m *model) checkDebt(pay *payment, state *batchState) {
	if pay.debt == nil {
		return
	}
	for _, other := range pay.debt.signings {
		if _, entered := other.placeIn(state); entered {
			m.w.fail(checkOrderOnce, "payment %s enters batch %d after %s, for the same order", short(pay.id), state.header.Seq, short(other.id))
		}
	}
	if pay.debt.series == nil {
		return
	}
	for _, stop := range pay.debt.series.stops {
		if at, entered := stop.placeIn(state); entered {
			m.w.fail(checkStops, "payment %s enters batch %d, and its stop is in batch %d", short(pay.id), state.header.Seq, at.batch.header.Seq)
		}
	}
}

// noteOrder counts what a sweep must reach.
func (m *model) noteOrder(pay *payment, state *batchState) {
	if _, converts := pay.Converts(); converts {
		m.w.counts["entered: conversion"]++
	} else {
		m.w.counts["entered: "+pay.Kind().String()]++
	}
	if len(pay.places) > 1 && m.fork() > 0 {
		m.w.counts["order in a second batch after a reset"]++
	}
	if state.orders.Floor > 0 {
		m.w.counts["order enters a full table"]++
	}
}

// records returns what has entered for an order, its series' stop and its key's conversion, and counts against a since.
func (b *batchState) records(order rules.Order) (own, stops, conversions []rules.Record) {
	conversion := rules.OrderID{Payer: order.Payer}
	for _, span := range b.orders.Spans {
		for _, r := range span.Records {
			switch {
			case r.Payer != order.Payer || r.Second < order.Since || (r.OrderID == conversion && r.Since < order.Since):
			case r.OrderID == order.OrderID:
				own = append(own, r)
			case r.OrderID == conversion:
				conversions = append(conversions, r)
			case r.Series == order.Series && r.Number == 0:
				stops = append(stops, r)
			}
		}
	}
	return own, stops, conversions
}

// orderReasons lists all that is true of why an order payment which is not on a chain can never be.
func (p *payment) orderReasons(order rules.Order, final *batchState) (reasons []chain.Reason) {
	add := func(holds bool, reason chain.Reason) {
		if holds {
			reasons = append(reasons, reason)
		}
	}
	own, stops, conversions := final.records(order)
	for _, r := range own {
		add(r.Kind == rules.Pay && r.Paid, chain.ReasonAlreadyPaid)
		add(r.Kind == rules.Void, chain.ReasonCancelled)
		add(r.Kind == rules.Stop || (r.Kind == rules.Pay && !r.Paid), chain.ReasonReplaced)
	}
	add(order.OrderID == rules.OrderID{Payer: p.From} && final.accounts[p.From].Nonce > p.Reference, chain.ReasonReplaced)
	add(len(stops) > 0, chain.ReasonStopped)
	add(len(conversions) > 0 || rules.BarsPlain(final.accounts[p.From]), chain.ReasonConverted)
	add(order.Since <= final.orders.Floor, chain.ReasonTooOld)
	return reasons
}

// noncesUsed counts a key's nonce payments, whether or not it has converted since.
func (b *batchState) noncesUsed(key chain.Key) uint64 {
	account := b.accounts[key]
	if !account.Converted() {
		return account.Nonce
	}
	count := account.Sent()
	for _, span := range b.orders.Spans {
		for _, r := range span.Records {
			if r.Payer == key {
				count--
			}
		}
	}
	return count
}

// askOrder judges what the node's history says of a payment's order.
func (p *process) askOrder(pay *payment) {
	order, isOrder := rules.ReadOrder(&pay.Payment)
	if !isOrder || pay.bill != nil {
		return
	}
	m, q := p.w.model, history.QueryFor(&pay.Payment)
	final := m.batch(m.checkpoint().Tip.ID)
	if lapsed, err := p.history.Lapsed(q.Since); err == nil && lapsed && order.Since > final.orders.Floor && !pay.ExpiredAt(final.header.Time) {
		p.w.fail(checkOutcomes, "%s says that the order of %s has lapsed", p, short(pay.id))
	}
	deciding, err := q.Deciding(p.history.FirstFor)
	if err != nil || !p.history.Covers(q.Since) {
		return
	}
	got, want := chain.OrderOpen, chain.OrderOpen
	if deciding != nil {
		got = q.Outcome(deciding)
	}
	switch own, stops, conversions := m.batch(p.watch.indexed.Tip.ID).records(order); {
	case len(own) > 0 && own[0].Kind == rules.Pay && own[0].Paid:
		want = chain.OrderPaid
	case len(own) > 0:
		want = [...]chain.Outcome{rules.Pay: chain.OrderFailed, rules.Void: chain.OrderVoided, rules.Stop: chain.OrderStopped}[own[0].Kind]
	case len(stops) > 0:
		want = chain.OrderStopped
	case len(conversions) > 0:
		want = chain.OrderBarred
	}
	p.w.counts["order is "+got.String()]++
	if got != want {
		p.w.fail(checkOutcomes, "%s says that the order of %s is %s, and it is %s", p, short(pay.id), got, want)
	}
}
