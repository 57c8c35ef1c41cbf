package client

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
)

// place is the name under which a doubt lists an order. A key that is also a payroll's name is marked, so that an
// answer can mean one without the other.
func (p *Preview) place(e *Entry) string {
	if e.Payroll == "" && p.payrolls[e.Key] {
		return "id:" + e.Key
	}
	return cmp.Or(e.Payroll, e.Key)
}

// name notes where an order is that a row repeats.
func (p *Preview) name(e *Entry) {
	if e.Payroll == "" || p.RepeatedIn[e.Payroll] == 0 {
		p.RepeatedUnder = append(p.RepeatedUnder, p.place(e))
	}
	p.RepeatedIn[e.Payroll]++
}

// possible returns a test for the candidates that the payroll has not called other debts. A slip in a name must not pass.
func (p *Preview) possible(b *book, chainID chain.Hash) func(*Candidate) bool {
	payroll, since := p.payroll, p.payroll.RepeatedSince
	named := map[string]bool{}
	for _, name := range payroll.OtherDebts {
		named[name] = true
	}
	unknown := maps.Clone(named)
	first, shared := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for _, e := range b.orders {
		delete(unknown, p.place(e))
		delete(unknown, e.Key)
		if e.Payment != nil && len(unknown) > 0 { // an unknown payment that an order has since taken
			delete(unknown, e.Payment.ID(chainID).String())
		}
		if p.place(e) == since || (e.Key == since && !p.payrolls[since]) {
			first = min(first, e.Number)
		} else if since != "" && e.In(since) { // all its rows may have been skipped
			shared = min(shared, e.Number)
		}
	}
	for _, equals := range b.strangers {
		for i := 0; i < len(equals) && len(unknown) > 0; i++ {
			delete(unknown, equals[i].Payment.ID(chainID).String())
		}
	}
	if first == math.MaxUint64 {
		first = shared
	}
	if since != "" && since != payroll.Name && first == math.MaxUint64 {
		p.unknown = since
	} else if len(unknown) > 0 {
		p.unknown = slices.Min(slices.Collect(maps.Keys(unknown)))
	}
	return func(c *Candidate) bool {
		if c.order == nil {
			return !named[c.Name] && c.Time >= payroll.HeldSince && (payroll.HeldUntil == 0 || c.Time < payroll.HeldUntil)
		}
		byKey := named[c.Name] && !p.payrolls[c.Name]
		return !byKey && !named[p.place(c.order)] && (since == "" || c.number >= first || c.order.In(since))
	}
}

// propose pairs rows with the candidates that are to be skipped for, and returns those that it has taken.
// Exact matches are made first, for all rows. It takes the newest, or the first from Payroll.HeldSince on.
func (p *Preview) propose(open []openRow, candidates []*Candidate, possible func(*Candidate) bool) (taken map[*Candidate]bool) {
	var orders, strangers []*Candidate
	for _, c := range candidates {
		switch {
		case !possible(c):
		case c.order == nil && p.payroll.IfHeld == Skip:
			strangers = append(strangers, c)
		case c.order != nil && p.payroll.IfRepeated == Skip:
			if orders = append(orders, c); c.State.unsigned() {
				p.unpaidToSkip = c.order
			}
		}
	}
	if p.payroll.HeldSince != 0 {
		slices.Reverse(strangers)
	}
	d, pairs := newDebts(slices.Concat(strangers, orders)), make([]*Candidate, len(open))
	for _, find := range []func(openRow) *Candidate{
		func(r openRow) *Candidate { return d.exact(r.terms) },
		func(r openRow) *Candidate { return d.loose(r.terms) },
		func(r openRow) *Candidate { return d.loose(r.like) },
	} {
		for i, r := range open {
			if pairs[i] == nil {
				pairs[i] = find(r)
				d.taken[pairs[i]] = true
			}
		}
	}
	for i, c := range pairs {
		if c != nil {
			p.pair(open[i].row, c)
		}
	}
	return d.taken
}

func (p *Preview) pair(row int, c *Candidate) {
	p.Pairs = append(p.Pairs, Pair{row, *c})
	switch own := p.entries[row]; {
	case !needsPayment(own):
		p.sentToSkip++
	case c.order == nil:
		p.heldFor[row] = c.stranger
	case own != nil && !p.withdraw(own):
		p.unpaidToSkip = own
	default:
		p.entries[row] = c.order
	}
}
