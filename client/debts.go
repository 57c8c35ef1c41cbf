package client

import "cmp"

// debts finds the orders that may be the same debt as a row: those with its payee and amount, and with
// its reference or with none on one side.
type debts struct {
	// Each list is oldest first. anyReference is by bare terms.
	byTerms, anyReference map[terms][]*Entry
	// taken has the orders that stand for a row already.
	taken map[*Entry]bool
}

func newDebts(orders []*Entry) debts {
	d := debts{map[terms][]*Entry{}, map[terms][]*Entry{}, map[*Entry]bool{}}
	for _, e := range orders {
		t := e.debt()
		d.byTerms[t] = append(d.byTerms[t], e)
		d.anyReference[t.bare()] = append(d.anyReference[t.bare()], e)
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

// exact returns the newest order on the same terms whose Number is over after, or nil.
func (d debts) exact(t terms, after uint64) *Entry { return d.newest(d.byTerms, t, after) }

// loose is like exact, for the orders that match because one side has no reference.
func (d debts) loose(t terms, after uint64) *Entry {
	if t == t.bare() {
		return d.newest(d.anyReference, t, after)
	}
	return d.newest(d.byTerms, t.bare(), after)
}

func (d debts) newest(lists map[terms][]*Entry, t terms, after uint64) *Entry {
	for list := lists[t]; len(list) > 0 && list[len(list)-1].Number > after; list = lists[t] {
		if e := list[len(list)-1]; !d.taken[e] {
			return e
		}
		lists[t] = list[:len(list)-1]
	}
	return nil
}

// A likeness is the other way round: it says whether an order may be the same debt as any of some rows.
// Its maps have the Number that an order must be over, by the rows' terms and by their bare terms.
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

func (l likeness) has(e *Entry) bool {
	over := func(limits map[terms]uint64, t terms) bool {
		limit, known := limits[t]
		return known && e.Number > limit
	}
	t := e.debt()
	return over(l.byTerms, t) || over(l.byTerms, t.bare()) || (t == t.bare() && over(l.anyReference, t))
}
