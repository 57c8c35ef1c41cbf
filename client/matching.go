package client

import (
	"cmp"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// A row may have been paid in another way: by another order in the book, or by a stranger. Both are matched alike.
// Exact matches are made first, for all rows, so that their order in the file decides nothing. A doubt covers all
// that could be a match, and Skip is obeyed only where it leaves the wallet no choice between months.

// mayYetPay reports whether a run could make a row pay. One that was sent may lapse meanwhile, and be signed again.
func mayYetPay(e *Entry) bool { return needsPayment(e) || (e.State == Sent && e.Receipt == nil) }

// recent leaves out the orders from before Payroll.RepeatedSince.
func (p *Preview) recent(all []*Entry) []*Entry {
	since := p.payroll.RepeatedSince
	if since == "" {
		return all
	}
	start := slices.IndexFunc(all, p.isSince)
	if start < 0 { // all its rows were skipped
		start = slices.IndexFunc(all, func(e *Entry) bool { return e.In(since) })
	}
	if start < 0 {
		if since != p.payroll.Name {
			p.unknown = since
		}
		return nil
	}
	first := all[start].Number
	return slices.DeleteFunc(all, func(e *Entry) bool { return e.Number < first && !e.In(since) })
}

// place is the name under which a doubt lists an order. A key that is also a payroll's name is marked, so that an
// answer can mean one without the other.
func (p *Preview) place(e *Entry) string {
	if e.Payroll == "" && p.payrolls[e.Key] {
		return "id:" + e.Key
	}
	return cmp.Or(e.Payroll, e.Key)
}

// isSince reports whether RepeatedSince names an order or its payroll.
func (p *Preview) isSince(e *Entry) bool {
	return p.place(e) == p.payroll.RepeatedSince || e.Key == p.payroll.RepeatedSince
}

// otherDebts returns Payroll.OtherDebts as a set. A slip in a name must not pass, since the skip would take those orders.
func (p *Preview) otherDebts(all []*Entry) map[string]bool {
	found := map[string]bool{}
	for _, name := range p.payroll.OtherDebts {
		found[name] = false
	}
	for _, e := range all {
		if _, named := found[p.place(e)]; named {
			found[p.place(e)] = true
		}
	}
	for _, name := range p.payroll.OtherDebts {
		if !found[name] {
			p.unknown = name
		}
	}
	return found
}

// comparedUpTo returns the Number of the newest order that an earlier run has told apart from a row.
// Skip takes back that run's PayAnyway, so the rows are then compared afresh.
func (p *Preview) comparedUpTo(row int) uint64 {
	if e := p.earlier[row]; e != nil && p.payroll.IfRepeated != Skip {
		return e.Number
	}
	return 0
}

// matchOthers looks for each unpaid row among the other orders. A row of an earlier run may have been paid by hand since.
// It returns them, with the matches taken.
func (p *Preview) matchOthers(b *book, v *view, now chain.Time) debts {
	all := b.entries(func(*Entry) bool { return true })
	p.payrolls = map[string]bool{p.payroll.Name: true}
	for _, e := range all {
		p.payrolls[e.Payroll] = true
	}
	recent := p.recent(slices.Clone(all))
	otherDebts := p.otherDebts(all)
	others := slices.DeleteFunc(slices.Clone(recent), func(e *Entry) bool { return e.In(p.payroll.Name) || e.givenUp() || otherDebts[p.place(e)] })
	d, pairs := newDebts(others), make([]*Entry, len(p.entries))
	for _, find := range []func(terms, uint64) *Entry{d.exact, d.loose} {
		for i, own := range p.entries {
			if pairs[i] == nil && mayYetPay(own) {
				pairs[i] = find(p.payroll.Orders[i].terms(), p.comparedUpTo(i))
				d.taken[pairs[i]] = true
			}
		}
	}
	repeated := newLikeness()
	for i, e := range pairs {
		if e != nil {
			repeated.add(p.payroll.Orders[i].terms(), p.comparedUpTo(i))
			p.repeat(i, e)
		}
	}
	alike := slices.DeleteFunc(slices.Clone(others), func(e *Entry) bool { return !repeated.has(e) })
	if len(alike) == 0 {
		return d
	}
	p.name(alike)
	p.findNotLeftOut(p.sortByStart(all), recent, alike)
	p.findFalseStart(recent, alike)
	first := alike[0]
	later := slices.IndexFunc(recent, func(e *Entry) bool { return e.Number > first.Number && e.Payroll != "" && e.Payroll != first.Payroll })
	switch {
	case len(p.RepeatedUnder) > 1:
		p.repeatedUnclear = "those may be of different times"
	case later >= 0:
		p.repeatedUnclear = fmt.Sprintf("%q was run since", recent[later].Payroll)
	case p.Reused:
		p.repeatedUnclear = "the skip may be meant only for this payroll's paid rows"
	case first.dayOld(now):
		p.repeatedUnclear = "some are over a day old"
	case first.Payment != nil && b.lacksPaymentAfter(first.Payment.Nonce, v):
		p.repeatedUnclear = "another book has paid since"
	}
	for _, e := range others {
		// One whose nonce is used is no longer the wallet's to finish or cancel.
		if e.Payroll != "" && p.RepeatedIn[e.Payroll] > 0 && e.owed() && (e.State.unsigned() || e.Payment.Nonce >= v.Final.Nonce) {
			p.unfinished = e.Payroll
		}
	}
	return d
}

// findFalseStart notes if RepeatedSince names two times. A name whose orders were all given up is free to be used
// again, and the matches between its two uses may be last month's or this month's.
func (p *Preview) findFalseStart(recent, alike []*Entry) {
	since := p.payroll.RepeatedSince
	var start *Entry
	for _, e := range recent {
		if since != "" && e.Payroll == since && (start == nil || start.givenUp()) {
			start = e
		}
	}
	if start != nil && slices.ContainsFunc(alike, func(e *Entry) bool { return e.Number < start.Number && !e.In(since) }) {
		p.secondStart = start.Key
	}
}

// sortByStart puts RepeatedUnder in the order by which RepeatedSince cuts it. It returns the Number of each place's
// first order that was not given up.
func (p *Preview) sortByStart(all []*Entry) map[string]uint64 {
	starts := map[string]uint64{}
	for _, e := range all {
		if !e.givenUp() && starts[p.place(e)] == 0 {
			starts[p.place(e)] = e.Number
		}
	}
	slices.SortFunc(p.RepeatedUnder, func(a, b string) int { return cmp.Compare(starts[a], starts[b]) })
	return starts
}

// findNotLeftOut looks for a match that RepeatedSince only seems to leave out: one in a payroll that is listed before it,
// or any at all if it is the payroll's own name. To leave that out unasked would pay again if it was for these debts.
func (p *Preview) findNotLeftOut(starts map[string]uint64, recent, alike []*Entry) {
	since := p.payroll.RepeatedSince
	if since == p.payroll.Name {
		p.notLeftOut = p.RepeatedUnder[0]
	}
	if since == "" || p.notLeftOut != "" {
		return
	}
	start := starts[since]
	if i := slices.IndexFunc(recent, p.isSince); start == 0 {
		start = recent[max(i, 0)].Number
	}
	if i := slices.IndexFunc(alike, func(e *Entry) bool { return starts[p.place(e)] < start && !e.In(since) }); i >= 0 {
		p.notLeftOut = p.place(alike[i])
	}
}

// name notes where the orders are that the repeated rows may be.
func (p *Preview) name(alike []*Entry) {
	for _, e := range alike {
		if e.Payroll == "" || p.RepeatedIn[e.Payroll] == 0 {
			p.RepeatedUnder = append(p.RepeatedUnder, p.place(e))
		}
		p.RepeatedIn[e.Payroll]++
		if e.State.unsigned() && p.payroll.IfRepeated == Skip {
			p.unpaidToSkip = e
		}
	}
}

// repeat notes that a row matches another order, and takes that for it if it is to be skipped.
func (p *Preview) repeat(row int, e *Entry) {
	p.Repeated = append(p.Repeated, row)
	switch own := p.entries[row]; {
	case p.payroll.IfRepeated != Skip:
		if p.earlier[row] != nil {
			p.overtaken++
		}
	case !needsPayment(own):
		p.sentToSkip++
	case own != nil && !p.withdraw(own):
		p.unpaidToSkip = own
	default:
		p.entries[row] = e
	}
}

// matchStrangers applies the hold rule to the rows.
func (p *Preview) matchStrangers(rule holdRule, v *view, now chain.Time) {
	p.Unseen, p.heldFor, p.spareFor = rule.unseen, map[int]*stranger{}, map[int]*stranger{}
	date := func(s *stranger) {
		p.HeldFrom, p.HeldUntil = min(cmp.Or(p.HeldFrom, s.Time), s.Time), max(p.HeldUntil, s.Time)
	}
	for _, find := range []func(terms) *stranger{rule.findExact, rule.findLoose} {
		for i, e := range p.entries {
			if !needsPayment(e) || p.heldFor[i] != nil {
				continue
			}
			if match := find(p.termsToPay(i)); match != nil {
				rule.taken[match.Payment], p.heldFor[i] = true, match
				p.Held = append(p.Held, i)
				date(match)
			}
		}
	}
	if rule.earliest {
		p.leaveLaterMatches(rule)
	}
	for i, e := range p.entries {
		if !mayYetPay(e) {
			continue
		}
		switch spare := rule.findLatest(p.termsToPay(i)); {
		case spare == nil:
		case needsPayment(e):
			p.HeldUntil, p.spareFor[i] = max(p.HeldUntil, spare.Time), spare
			p.heldUnclear = "they seem to be of several payrolls"
		case p.payroll.IfHeld == Skip:
			p.sentToSkip++
		case p.payroll.IfHeld == "" && e.Payment.Nonce >= v.Committed.Nonce: // The run would send it again, and so make it pay.
			p.Held = append(p.Held, i)
			date(spare)
		}
	}
	slices.Sort(p.Held)
	// Shown only the newest matches, an older payroll would seem unpaid.
	seen := map[terms]bool{}
	for _, i := range p.Held {
		if t := p.termsToPay(i); !seen[t] {
			seen[t], p.HeldFrom = true, rule.firstTime(t, p.HeldFrom)
		}
	}
	if len(p.Held) > 0 && now.Sub(p.HeldFrom) > heldSpan {
		p.heldUnclear = "some are over a day old"
	}
}

// leaveLaterMatches gives a row a payment that is only like it, if its exact match is so much later that it may be
// the next payroll's. The latest matches go first.
func (p *Preview) leaveLaterMatches(rule holdRule) {
	latestFirst := func(a, b int) int { return byNonce(&p.heldFor[b].Payment, &p.heldFor[a].Payment) }
	for _, i := range slices.SortedFunc(slices.Values(p.Held), latestFirst) {
		if spare := rule.findLoose(p.termsToPay(i)); spare != nil && p.heldFor[i].Time.Sub(spare.Time) > heldSpan {
			rule.taken[spare.Payment], p.heldFor[i] = true, spare
		}
	}
}

// findCrossed looks for a row that may be due only because another has taken its match, for want of a reference.
// Rows with the references 1 and none may be the payments with none and 2, or 1 may be a new debt.
func (p *Preview) findCrossed(rule holdRule, others debts) {
	due := func(row int) bool { return needsPayment(p.entries[row]) && !p.skipsHeld(row) }
	// By bare terms: whether a row is not due and lacks a reference on either side, and whether such a row has none and was skipped.
	vague, skipped := map[terms]bool{}, map[terms]bool{}
	for i, e := range p.entries {
		switch t := p.payroll.Orders[i].terms(); {
		case due(i):
		case t == t.bare():
			vague[t], skipped[t] = true, skipped[t] || p.skipsHeld(i) || e.Payroll != p.payroll.Name
		case p.skipsHeld(i):
			vague[t.bare()] = vague[t.bare()] || p.heldFor[i] == nil || termsOf(&p.heldFor[i].Payment) != p.termsToPay(i)
		case e.Payment != nil && e.Payment.Reference == 0:
			vague[t.bare()] = true
		}
	}
	for i := range p.entries {
		t := p.payroll.Orders[i].terms()
		if t == t.bare() || !due(i) || !vague[t.bare()] {
			continue
		}
		spareOrder := p.payroll.IfRepeated != PayAnyway && others.loose(t.bare(), p.comparedUpTo(i)) != nil
		spareStranger := p.payroll.IfHeld != PayAnyway && rule.findLoose(t.bare()) != nil
		if skipped[t.bare()] || spareOrder || spareStranger {
			p.crossed = &p.payroll.Orders[i]
		}
	}
}

func (p *Preview) skipsHeld(row int) bool {
	_, held := slices.BinarySearch(p.Held, row)
	return held && p.payroll.IfHeld == Skip
}

// termsToPay differs from the row's own terms if it stands for an order with another reference.
func (p *Preview) termsToPay(row int) terms {
	if e := p.entries[row]; e != nil {
		return e.debt()
	}
	return p.payroll.Orders[row].terms()
}
