package client

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// A row may have been paid in another way: by another order in the book, or by a stranger. Nothing on the chain says
// which, so the wallet decides nothing. It lists every candidate, proposes pairs, and acts only on a list that was accepted.

// A Candidate is an order or an unknown payment that is like an unpaid row, and so may have paid it.
type Candidate struct {
	// Name is what Payroll.OtherDebts knows it by: an order's key, or an unknown payment's ID.
	Name string `json:"name"`
	// Payroll is the one that it is a row of, if any. State is empty for a payment that the book lacks.
	Payroll   string    `json:"payroll,omitempty"`
	State     State     `json:"state,omitempty"`
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference uint64    `json:"reference,string"`
	// Time is when it paid, or else when the wallet first saw it unanchored, or its expiry if that is earlier.
	// It is 0 for an order that has not paid.
	Time chain.Time `json:"time,omitempty"`
	// Undecided marks one of a Preview's Others that the payroll has no answer for yet.
	Undecided bool `json:"undecided,omitempty"`

	number   uint64
	order    *Entry
	stranger *stranger
}

func (c *Candidate) terms() terms { return terms{c.To, c.Amount, c.Reference} }

func (s *stranger) candidate(chainID chain.Hash) *Candidate {
	p := &s.Payment
	return &Candidate{Name: p.ID(chainID).String(), To: p.To, Amount: p.Amount, Reference: p.Reference, Time: s.Time, number: s.Number, stranger: s}
}

// A Pair proposes that a row has been paid by a candidate.
type Pair struct {
	Row int
	Candidate
}

// candidates returns the orders, oldest first, and then the strangers, that are like some rows.
func (b *book) candidates(payroll string, rows likeness, chainID chain.Hash) (found []*Candidate) {
	for _, e := range b.entries(func(e *Entry) bool {
		return !e.In(payroll) && !e.givenUp() && !e.Foreign && !e.Shared && !e.Unrelated && rows.has(e.debt(), e.Number)
	}) {
		c := &Candidate{Name: e.Key, Payroll: e.Payroll, State: e.State, To: e.To, Amount: e.Amount, Reference: e.debt().reference, number: e.Number, order: e}
		if e.paid() {
			c.Time = e.Receipt.Time
		}
		found = append(found, c)
	}
	orders := len(found)
	for t, equals := range b.strangers {
		for _, s := range equals {
			if !s.Unrelated && rows.has(t, s.Number) {
				found = append(found, s.candidate(chainID))
			}
		}
	}
	slices.SortFunc(found[orders:], func(a, b *Candidate) int {
		return cmp.Or(byNonce(&a.stranger.Payment, &b.stranger.Payment), cmp.Compare(a.Name, b.Name))
	})
	return found
}

// An openRow is one that a run could make pay.
type openRow struct {
	row int
	// like is its terms, less the reference if another row's lack of one leaves it unclear which debt is which.
	terms, like terms
	ruled       uint64
}

func (p *Preview) openRows(v *view) (open []openRow) {
	vague := map[terms]bool{}
	for i, e := range p.entries {
		if t := p.payroll.Orders[i].terms(); t == t.bare() || (e != nil && e.Payment != nil && e.Payment.Reference == 0) {
			vague[t.bare()] = true
		}
	}
	for i, e := range p.entries {
		if !needsPayment(e) && (e.State != Sent || e.Payment.Nonce < v.Committed.Nonce) {
			continue
		}
		r := openRow{row: i, terms: p.payroll.Orders[i].terms()}
		if e != nil {
			r.terms = e.debt()
		}
		if r.like = r.terms; vague[r.terms.bare()] {
			r.like = r.terms.bare()
		}
		if p.earlier[i] != nil {
			r.ruled = p.earlier[i].Ruled
		}
		open = append(open, r)
	}
	return open
}

// match lists the candidates of the open rows, proposes pairs, and makes the token that accepts both.
func (p *Preview) match(b *book, v *view, chainID chain.Hash) {
	open := p.openRows(v)
	if open == nil {
		return
	}
	all, unruled, resumed := newLikeness(), newLikeness(), newLikeness()
	for _, r := range open {
		all.add(r.like, 0)
		unruled.add(r.like, r.ruled)
		if p.earlier[r.row] != nil {
			resumed.add(r.like, r.ruled)
		}
	}
	candidates := b.candidates(p.payroll.Name, all, chainID)
	unfinished := p.notePayrolls(b, v)
	possible := p.possible(b, chainID)
	paired := p.propose(open, candidates, possible)

	token, needed := sha256.New(), len(p.Pairs) > 0
	fmt.Fprintf(token, "%q %t %d\n", p.payroll.Name, p.payroll.Unrelated, v.unseen)
	orders, strangers := newLatest(), newLatest()
	for _, c := range candidates {
		if !paired[c] && !unruled.has(c.terms(), c.number) {
			continue
		}
		fmt.Fprintf(token, "%q\n", c.Name)
		if c.order == nil {
			strangers.add(c)
			p.HeldFrom, p.HeldUntil = min(cmp.Or(p.HeldFrom, c.Time), c.Time), max(p.HeldUntil, c.Time)
			p.asksHeld = p.asksHeld || possible(c)
			c.Undecided = possible(c) && p.payroll.IfHeld == ""
		} else {
			orders.add(c)
			p.name(c.order)
			p.asksRepeated = p.asksRepeated || possible(c)
			c.Undecided = possible(c) && p.payroll.IfRepeated == ""
			if unfinished[c.Payroll] && possible(c) {
				p.unfinished = c.Payroll
			}
		}
		// The one standing answer is for new rows, and other payrolls that are finished.
		ofPayroll := c.order != nil && (c.Payroll != "" || c.order.AlsoIn != nil)
		finished := ofPayroll && !unfinished[c.Payroll] && !slices.ContainsFunc(c.order.AlsoIn, func(name string) bool { return unfinished[name] })
		if p.payroll.IfRepeated == PayAnyway && finished && !resumed.has(c.terms(), c.number) {
			continue
		}
		if needed = true; !paired[c] && c.Payroll == "" {
			p.Others = append(p.Others, *c)
		}
	}
	for _, r := range open {
		fmt.Fprintln(token, r.row, r.terms)
		if orders.after(r.like, r.ruled) {
			p.Repeated = append(p.Repeated, r.row)
		}
		if strangers.after(r.like, r.ruled) {
			p.Held = append(p.Held, r.row)
		}
		if e := p.earlier[r.row]; v.unseen > b.Compared && (e == nil || e.RuledUnseen < v.unseen) {
			needed, p.Unseen = true, !b.showsBackTo(p.payroll.HeldSince, v)
		}
	}
	for _, pair := range p.Pairs {
		fmt.Fprintf(token, "%d %q\n", pair.Row, pair.Name)
	}
	if needed {
		p.Token = fmt.Sprintf("%x", token.Sum(nil)[:8])
	}
}

// notePayrolls notes the names of the book's payrolls, and returns those that still have rows to pay.
func (p *Preview) notePayrolls(b *book, v *view) (unfinished map[string]bool) {
	p.payrolls, unfinished = map[string]bool{p.payroll.Name: true}, map[string]bool{}
	for _, e := range b.orders {
		p.payrolls[e.Payroll] = true
		// One whose nonce is used is no longer the wallet's to finish or cancel.
		if e.Payroll != "" && e.owed() && (e.State.unsigned() || e.Payment.Nonce >= v.Final.Nonce) {
			unfinished[e.Payroll] = true
		}
	}
	return unfinished
}

// showsBackTo reports whether the unseen payments, which are older than all that nodes show, are from before a time.
func (b *book) showsBackTo(since chain.Time, v *view) bool {
	for _, equals := range b.strangers {
		if slices.ContainsFunc(equals, func(s stranger) bool { return s.Payment.Nonce >= v.unseen && s.Time.Seconds() <= since.Seconds() }) {
			return true
		}
	}
	return false
}

// rule saves that the candidates which have no pair did not pay a row.
func (b *book) rule(row *Entry, v *view) *Entry {
	ruled := *row
	ruled.Ruled, ruled.RuledUnseen = b.Count, max(row.RuledUnseen, v.unseen)
	b.write(page{Orders: []*Entry{&ruled}})
	return &ruled
}

// setAside saves that some candidates are no payroll's.
func (b *book) setAside(candidates []Candidate) {
	for _, c := range candidates {
		if c.order == nil {
			marked := *c.stranger
			marked.Unrelated = true
			b.write(page{Strangers: []stranger{marked}})
		} else if c.order.AlsoIn == nil {
			marked := *c.order
			marked.Unrelated = true
			b.write(page{Orders: []*Entry{&marked}})
		}
	}
}

// newCandidates returns a test for rows that have gained a candidate since their payroll began.
func (b *book) newCandidates(payroll string, rows []*task, chainID chain.Hash) func(*Entry) bool {
	unruled, found := newLikeness(), newLatest()
	for _, t := range rows {
		unruled.add(t.entry.debt(), t.entry.Ruled)
	}
	for _, c := range b.candidates(payroll, unruled, chainID) {
		found.add(c)
	}
	return func(row *Entry) bool { return found.after(row.debt(), row.Ruled) }
}
