package client

import "cmp"

// debts finds the candidates that may be the same debt as a row: those with its payee and amount, and with
// its reference or with none on one side.
type debts struct {
	// The last of each list goes first. anyReference is by bare terms.
	byTerms, anyReference map[terms][]*Candidate
	// taken has those that stand for a row already.
	taken map[*Candidate]bool
}

func newDebts(candidates []*Candidate) debts {
	d := debts{map[terms][]*Candidate{}, map[terms][]*Candidate{}, map[*Candidate]bool{}}
	for _, c := range candidates {
		t := c.terms()
		d.byTerms[t] = append(d.byTerms[t], c)
		d.anyReference[t.bare()] = append(d.anyReference[t.bare()], c)
	}
	return d
}

// debt returns an order's terms. One with no reference has that of a payment that it adopted, or of a row that it stands for.
func (e *Entry) debt() terms {
	t := e.terms()
	if e.Payment != nil {
		t.reference = cmp.Or(t.reference, e.Payment.Reference)
	}
	for _, payroll := range e.AlsoIn {
		t.reference = cmp.Or(t.reference, e.RowReferences[payroll])
	}
	return t
}

func (t terms) bare() terms { return terms{to: t.to, amount: t.amount} }

// like reports whether the same payee and amount with a reference may be the same debt.
func (t terms) like(reference uint64) bool {
	return t.reference == 0 || reference == 0 || reference == t.reference
}

// exact returns a candidate on the same terms, or nil.
func (d debts) exact(t terms) *Candidate { return d.last(d.byTerms, t) }

// loose is like exact, for those that match because one side has no reference.
func (d debts) loose(t terms) *Candidate {
	if t == t.bare() {
		return d.last(d.anyReference, t)
	}
	return d.last(d.byTerms, t.bare())
}

func (d debts) last(lists map[terms][]*Candidate, t terms) *Candidate {
	for list := lists[t]; len(list) > 0; list = lists[t] {
		if c := list[len(list)-1]; !d.taken[c] {
			return c
		}
		lists[t] = list[:len(list)-1]
	}
	return nil
}

// latest has the highest Number of some candidates, by their terms and by their bare terms.
type latest struct{ byTerms, anyReference map[terms]uint64 }

func newLatest() latest { return latest{map[terms]uint64{}, map[terms]uint64{}} }

func (l latest) add(c *Candidate) {
	t := c.terms()
	l.byTerms[t], l.anyReference[t.bare()] = max(l.byTerms[t], c.number), max(l.anyReference[t.bare()], c.number)
}

// after reports whether one that is like a row has a Number over a limit.
func (l latest) after(row terms, limit uint64) bool {
	return l.byTerms[row] > limit || l.byTerms[row.bare()] > limit || l.anyReference[row] > limit
}

// A likeness is the other way round: it says whether a candidate may be the same debt as any of some rows.
// Its maps have the Number that it must be over, by the rows' terms and by their bare terms.
type likeness struct{ byTerms, anyReference map[terms]uint64 }

func newLikeness() likeness { return likeness{map[terms]uint64{}, map[terms]uint64{}} }

func (l likeness) add(t terms, after uint64) {
	lower := func(limits map[terms]uint64, t terms) {
		if limit, known := limits[t]; !known || after < limit {
			limits[t] = after
		}
	}
	lower(l.byTerms, t)
	lower(l.anyReference, t.bare())
}

func (l likeness) has(t terms, number uint64) bool {
	over := func(limits map[terms]uint64, t terms) bool {
		limit, known := limits[t]
		return known && number > limit
	}
	return over(l.byTerms, t) || over(l.byTerms, t.bare()) || (t == t.bare() && over(l.anyReference, t))
}
