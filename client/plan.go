package client

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// heldSpan is the most time over which payments pass for one payroll's.
const heldSpan = 24 * time.Hour

// plan finds the book's order for each of a payroll's.
func (w *Wallet) plan(b *book, payroll *Payroll, v *view) *Preview {
	p := &Preview{
		Total: new(big.Int), Fees: new(big.Int), owed: new(big.Int), Balance: v.Committed.Balance, RepeatedIn: map[string]int{},
		payroll: payroll, entries: make([]*Entry, len(payroll.Orders)), earlier: make([]*Entry, len(payroll.Orders)),
	}
	own := b.entries(func(e *Entry) bool { return e.In(payroll.Name) })
	fresh := p.matchOwn(own)
	if payroll.Source != "" && slices.ContainsFunc(own, (*Entry).paid) {
		source, known := b.sources[payroll.Name] // a released record that was cut short has none, and lacks rows
		now := chain.TimeOf(w.client.now())
		old := slices.ContainsFunc(own, func(e *Entry) bool { return e.paid() && now.Sub(e.Receipt.Time) > heldSpan })
		p.Reused = (source != "" && source != payroll.Source) || (known && len(fresh) > 0) || old
	}
	if payroll.IfRepeated == Skip || slices.ContainsFunc(p.entries, func(e *Entry) bool { return p.mayYetPay(e, v) }) {
		recent := p.recent(b.entries(func(*Entry) bool { return true }))
		others := slices.DeleteFunc(slices.Clone(recent), func(e *Entry) bool { return e.In(payroll.Name) || e.givenUp() })
		p.matchOthers(others, v)
		p.findOutdated(recent)
	}
	p.count(b, v, w.client.genesis.Fee)
	return p
}

func needsPayment(e *Entry) bool { return e == nil || e.State.unsigned() }

// standing ranks the orders that could stand for a row. The lowest goes first.
func standing(e *Entry) int {
	state := e.State
	if e.CalledOff {
		state = Cancelled
	}
	return slices.Index([]State{Paid, Sent, Signed, Cancelling, Lapsed, Held, Recorded, Cancelled, Dropped}, state)
}

// matchOwn gives each row an order of an earlier run, and returns the rows that have none.
func (p *Preview) matchOwn(own []*Entry) (fresh []int) {
	earlier, seen := map[terms][]*Entry{}, map[terms]bool{}
	for _, e := range slices.SortedStableFunc(slices.Values(own), func(a, b *Entry) int { return cmp.Compare(standing(a), standing(b)) }) {
		t := e.rowTerms(p.payroll.Name)
		earlier[t] = append(earlier[t], e)
	}
	// Each replacement leaves one order with no row. Equal rows can't be told apart, so the last goes, and a cancel stays.
	for _, e := range own {
		if t := e.rowTerms(p.payroll.Name); !e.StandsIn(p.payroll.Name) {
			earlier[t] = earlier[t][:len(earlier[t])-1]
		}
	}
	for i := range p.entries {
		t := p.payroll.Orders[i].terms()
		if len(earlier[t]) > 0 {
			p.entries[i], earlier[t] = earlier[t][0], earlier[t][1:]
			p.earlier[i] = p.entries[i]
		} else {
			fresh = append(fresh, i)
		}
		if e := p.entries[i]; seen[t] && (e == nil || !e.paid()) {
			p.UnpaidDuplicates = append(p.UnpaidDuplicates, i)
		}
		switch e := p.entries[i]; {
		case e == nil && seen[t]:
			p.Duplicates = append(p.Duplicates, i)
		case e == nil:
		case e.State == Cancelled || e.CalledOff:
			p.Cancelled = append(p.Cancelled, i)
			if p.payroll.IfCancelled != Skip {
				p.entries[i] = nil
			}
		case e.State == Dropped: // The row is still owed.
			p.entries[i] = nil
		}
		seen[t] = true
	}
	for _, left := range earlier {
		for _, e := range left {
			if e.State.unsigned() {
				p.withdraw(e)
			} else if e.State.live() || e.State == Paid {
				p.Missing = append(p.Missing, *e)
			}
		}
	}
	slices.SortFunc(p.Missing, func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
	return fresh
}

// withdraw forgets an unsigned order that the payroll no longer needs, unless another has it too.
func (p *Preview) withdraw(e *Entry) {
	if e.Payroll == p.payroll.Name && e.AlsoIn == nil {
		p.withdrawn = append(p.withdrawn, e.Key)
	}
}

// recent leaves out the orders from before Payroll.RepeatedSince.
func (p *Preview) recent(all []*Entry) []*Entry {
	since := p.payroll.RepeatedSince
	if since == "" {
		return all
	}
	begun := false
	all = slices.DeleteFunc(all, func(e *Entry) bool {
		begun = begun || e.Payroll == since
		return !begun && !e.In(since)
	})
	p.unknownSince = len(all) == 0 && since != p.payroll.Name
	return all
}

// findOutdated looks for a payroll with repeated rows whose other rows were owed anew since. Then these may be too.
func (p *Preview) findOutdated(all []*Entry) {
	later := newDebts(all, nil)
	for _, e := range all {
		if e.Payroll == "" || p.RepeatedIn[e.Payroll] == 0 || e.givenUp() {
			continue
		}
		for _, anew := range []*Entry{later.exact(e.terms(), e.Number), later.loose(e.terms(), e.Number)} {
			if anew != nil && !anew.In(e.Payroll) {
				p.outdated = e.Payroll
			}
		}
	}
}

// comparedUpTo returns the Number of the newest order that an earlier run has told apart from a row.
// Skip takes back that run's PayAnyway, so the payroll's own rows are then compared afresh.
func (p *Preview) comparedUpTo(row int) uint64 {
	e := p.earlier[row]
	if e == nil || (p.payroll.IfRepeated == Skip && e.Payroll == p.payroll.Name) {
		return 0
	}
	return e.Number
}

// stoppable reports whether a row's order, whoever recorded it, has been sent and is in no block.
func (p *Preview) stoppable(e *Entry, v *view) bool {
	return e != nil && e.State == Sent && !e.paid() && e.Payment.Nonce >= v.Committed.Nonce
}

// mayYetPay reports whether this run could make a row pay. One that was sent may expire meanwhile, and be signed again.
func (p *Preview) mayYetPay(e *Entry, v *view) bool { return needsPayment(e) || p.stoppable(e, v) }

// pair returns the other order that each unpaid row repeats, or nil. The surest kind of match goes first for all
// rows, so that their order in the file decides nothing.
func (p *Preview) pair(others []*Entry, v *view) []*Entry {
	pairs, taken := make([]*Entry, len(p.entries)), map[*Entry]bool{}
	pass := func(find func(t terms, after uint64, found *Entry) *Entry) {
		for i, own := range p.entries {
			if !p.mayYetPay(own, v) {
				continue
			}
			if e := find(p.payroll.Orders[i].terms(), p.comparedUpTo(i), pairs[i]); e != nil {
				pairs[i], taken[e] = e, true
			}
		}
	}
	all := newDebts(others, taken)
	signed := newDebts(slices.DeleteFunc(slices.Clone(others), needsPayment), taken)
	pass(func(t terms, after uint64, _ *Entry) *Entry { return all.exact(t, after) })
	pass(func(t terms, after uint64, found *Entry) *Entry {
		if found == nil {
			return signed.loose(t, after)
		}
		// An unsigned order may have been paid since in another way, though not by a row of its own payroll.
		since := signed.loose(t, found.Number)
		if found.State.unsigned() && since != nil && (found.Payroll == "" || !since.In(found.Payroll)) {
			return since
		}
		return nil
	})
	pass(func(t terms, after uint64, found *Entry) *Entry {
		if found != nil {
			return nil
		}
		return all.loose(t, after)
	})
	return pairs
}

// matchOthers looks for each unpaid row among the other orders. A row of an earlier run may have been paid by hand since.
func (p *Preview) matchOthers(others []*Entry, v *view) {
	for i, e := range p.pair(others, v) {
		if e == nil {
			continue
		}
		own := p.entries[i]
		p.Repeated = append(p.Repeated, i)
		p.RepeatedIn[e.Payroll]++
		if p.payroll.IfRepeated != Skip {
			if first := p.earlier[i]; first != nil && first.State != Cancelled && !first.CalledOff {
				p.overtaken++
			}
			continue
		}
		if p.earlier[i] != nil && e.Number < p.earlier[i].Number {
			p.overruled++
		}
		if p.stoppable(own, v) {
			p.sentToSkip++
			continue
		}
		if e.State.unsigned() && e.Reference != p.payroll.Orders[i].Reference {
			p.unpaidToSkip = e
		}
		p.entries[i] = e
		if own != nil {
			p.withdraw(own)
		}
	}
	for _, e := range others {
		// One whose nonce is used is no longer the wallet's to finish or cancel.
		if e.Payroll != "" && p.RepeatedIn[e.Payroll] > 0 && e.owed() && (e.State.unsigned() || e.Payment.Nonce >= v.Final.Nonce) {
			p.unfinished = e.Payroll
		}
	}
}

// count applies the hold rule, and adds up what is left to pay.
func (p *Preview) count(b *book, v *view, fee uint64) {
	rule, unsigned := b.holdRule(v, p.payroll.HeldSince), map[terms]int{}
	p.Unseen = rule.unseen
	add := func(sum *big.Int, n uint64) { sum.Add(sum, new(big.Int).SetUint64(n)) }
	for i, e := range p.entries {
		switch {
		case needsPayment(e):
			unsigned[p.payroll.Orders[i].terms()]++
			if p.hold(b, &rule, i) && p.payroll.IfHeld == Skip {
				p.PaidEarlier++
				continue
			}
			p.Due++
			add(p.Total, p.payroll.Orders[i].Amount)
			add(p.Fees, fee)
		case e.paid():
			p.PaidEarlier++
		case e.State.live():
			p.Open++
			if e.Payment.Nonce >= v.Committed.Nonce {
				add(p.owed, e.Amount)
				add(p.owed, fee)
			}
		}
	}
	for _, e := range p.entries {
		if p.payroll.IfHeld == Skip && p.stoppable(e, v) && len(rule.candidates(b, e.terms())) > rule.matched[e.terms()] {
			p.sentToSkip++
		}
	}
	if len(p.Held) > 0 {
		spread := p.HeldUntil.Sub(p.HeldFrom) > heldSpan || uneven(b, &rule, unsigned)
		p.heldUnclear = (p.Unseen && p.Due > 0) || (spread && p.payroll.HeldSince == 0)
	}
}

// uneven reports whether some rows have been paid more often than others, as when a payroll that repeats was cut short.
func uneven(b *book, rule *holdRule, rows map[terms]int) bool {
	times, repeats := map[float64]bool{}, false
	for t, wanted := range rows {
		if found := len(rule.candidates(b, t)); found > 0 {
			times[float64(found)/float64(wanted)] = true
			repeats = repeats || found > wanted
		}
	}
	return repeats && len(times) > 1
}

func (p *Preview) hold(b *book, rule *holdRule, row int) bool {
	_, match := rule.judge(b, p.payroll.Orders[row].terms(), "")
	if match != nil {
		p.Held = append(p.Held, row)
		p.HeldFrom, p.HeldUntil = min(cmp.Or(p.HeldFrom, match.Time), match.Time), max(p.HeldUntil, match.Time)
	}
	return match != nil
}
