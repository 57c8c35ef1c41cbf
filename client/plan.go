package client

import (
	"cmp"
	"math/big"
	"slices"

	"harbor.example/kestrel/chain"
)

// plan finds the book's order for each of a payroll's.
func (w *Wallet) plan(b *book, payroll *Payroll, v *view) *Preview {
	p := &Preview{
		Total: new(big.Int), Fees: new(big.Int), Owed: new(big.Int), Balance: v.Committed.Balance, RepeatedIn: map[string]int{},
		heldFor: map[int]*stranger{}, unshown: v.unshown(),
		payroll: payroll, entries: make([]*Entry, len(payroll.Orders)), earlier: make([]*Entry, len(payroll.Orders)),
	}
	if v.unheard != nil {
		p.unheard = v.errUnheard()
	}
	own := b.entries(func(e *Entry) bool { return e.In(payroll.Name) })
	fresh, now := p.matchOwn(own), chain.TimeOf(w.client.now())
	p.findDuplicates()
	// A payment that is in a block has no proof while the anchor is away, and an order that a row was skipped for may pay by itself.
	asPaid := func(e *Entry) bool {
		return e.paid() || (e.State.live() && e.Payment.Nonce < v.Committed.Nonce) || (e.Payroll != payroll.Name && e.Payment != nil && !e.givenUp())
	}
	if payroll.Source != "" && slices.ContainsFunc(own, asPaid) {
		source, known := b.sources[payroll.Name] // a released record that was cut short has none, and lacks rows
		old := slices.ContainsFunc(own, func(e *Entry) bool { return asPaid(e) && e.dayOld(now) })
		p.Reused = (source != "" && source != payroll.Source) || (known && len(fresh) > 0) || old
	}
	p.match(b, v, w.client.ChainID())
	p.count(b, v, w.client.genesis.Fee)
	return p
}

// dayOld reports whether the order's payment may be older than heldSpan.
func (e *Entry) dayOld(now chain.Time) bool {
	if e.paid() {
		return now.Sub(e.Receipt.Time) > heldSpan
	}
	return e.Payment != nil && e.Payment.ExpiredAt(now.Add(chain.MaxExpiry-heldSpan))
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
	earlier := map[terms][]*Entry{}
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
		switch e := p.entries[i]; {
		case e == nil:
		case e.State == Cancelled || e.CalledOff:
			p.Cancelled = append(p.Cancelled, i)
			if p.payroll.IfCancelled != Skip {
				p.entries[i] = nil
			}
		case e.State == Dropped: // The row is still owed.
			p.entries[i] = nil
		}
	}
	for _, left := range earlier {
		for _, e := range left {
			if !e.givenUp() && (!e.State.unsigned() || !p.withdraw(e)) {
				p.Missing = append(p.Missing, *e)
			}
		}
	}
	slices.SortFunc(p.Missing, func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
	return fresh
}

// findDuplicates lists the rows that may be the same debt as another of the payroll. Of a row with a reference and
// one with none, that is the one with none, unless it has been sent. A row that needs a new order is doubted anew.
func (p *Preview) findDuplicates() {
	sent := func(e *Entry) bool { return e != nil && (e.paid() || e.State.live()) }
	// These are by bare terms.
	referenced, newlyReferenced, sentBare := map[terms]bool{}, map[terms]bool{}, map[terms]bool{}
	for i, e := range p.entries {
		if t := p.payroll.Orders[i].terms(); t == t.bare() {
			sentBare[t] = sentBare[t] || sent(e)
		} else {
			referenced[t.bare()], newlyReferenced[t.bare()] = true, newlyReferenced[t.bare()] || e == nil
		}
	}
	seen := map[terms]bool{}
	for i, e := range p.entries {
		t := p.payroll.Orders[i].terms()
		repeats, anew := seen[t], e == nil
		switch {
		case repeats:
		case t == t.bare():
			repeats, anew = referenced[t] && (!sent(e) || !newlyReferenced[t]), anew || newlyReferenced[t]
		case anew && sentBare[t.bare()]:
			repeats, sentBare[t.bare()] = true, false
		}
		if repeats && anew {
			p.Duplicates = append(p.Duplicates, i)
		}
		if repeats && (e == nil || !e.paid()) {
			p.UnpaidDuplicates = append(p.UnpaidDuplicates, i)
		}
		seen[t] = true
	}
}

// withdraw forgets an unsigned order that the payroll no longer needs. It reports false if another has it too.
func (p *Preview) withdraw(e *Entry) bool {
	alone := e.Payroll == p.payroll.Name && e.AlsoIn == nil
	if alone {
		p.withdrawn = append(p.withdrawn, e.Key)
	}
	return alone
}

// count adds up what is left to pay.
func (p *Preview) count(b *book, v *view, fee uint64) {
	add := func(sum *big.Int, n uint64) { sum.Add(sum, new(big.Int).SetUint64(n)) }
	for i, e := range p.entries {
		switch {
		case p.heldFor[i] != nil:
			p.PaidEarlier++
		case needsPayment(e):
			p.Due++
			add(p.Total, p.payroll.Orders[i].Amount)
			add(p.Fees, fee)
		case e.paid():
			p.PaidEarlier++
		case e.State.live():
			p.Open++
		}
	}
	// Of the payments with one nonce only one pays, and a void costs the fee.
	first := map[uint64]uint64{}
	for nonce := range b.gaps {
		if b.gaps[nonce].Void != nil {
			first[nonce] = 0
		}
	}
	for _, e := range b.liveEntries() {
		first[e.Payment.Nonce] = max(first[e.Payment.Nonce], map[bool]uint64{true: e.Amount}[e.State != Cancelling])
	}
	for nonce, strangers := range b.unproven {
		for _, stranger := range strangers {
			first[nonce] = max(first[nonce], stranger.Amount)
		}
	}
	for nonce, amount := range first {
		// One that overdraws by itself takes nothing.
		if nonce >= v.Committed.Nonce && amount < v.Committed.Balance {
			add(p.Owed, amount)
			add(p.Owed, fee)
		}
	}
}
