package client

// debts finds the orders that may be the same debt as a row: those with its payee and amount, and with
// its reference or with none on one side.
type debts struct {
	// Each list is oldest first. anyReference is by bare terms.
	byTerms, anyReference map[terms][]*Entry
	// taken has the orders that stand for a row already.
	taken map[*Entry]bool
}

func newDebts(orders []*Entry, taken map[*Entry]bool) debts {
	d := debts{map[terms][]*Entry{}, map[terms][]*Entry{}, taken}
	for _, e := range orders {
		t := e.terms()
		d.byTerms[t] = append(d.byTerms[t], e)
		d.anyReference[t.bare()] = append(d.anyReference[t.bare()], e)
	}
	return d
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
