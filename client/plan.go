package client

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

// reuseSpan is how long a payment passes for a present payroll's, if nobody chose that payroll's name.
const reuseSpan = 24 * time.Hour

func noteSource(b *book.Book, payroll *Payroll, source string) {
	note := b.Payrolls[payroll.Name]
	if note.Source == nil || (source != "" && source != *note.Source) {
		note.Placed, note.Source = book.Seconds(payroll.Placed), &source
		b.Write(book.Page{Payrolls: map[string]book.PayrollNote{payroll.Name: note}})
	}
}

// newPlan works out what a run would do. It changes nothing.
func newPlan(b *book.Book, payroll *Payroll, s book.Sight, balance uint64, fees tariff, now chain.Time) *Preview {
	p := &Preview{
		Total: new(big.Int), Fees: new(big.Int), Owed: new(big.Int), Balance: balance, RepeatedIn: map[string]int{},
		payroll: payroll, seen: s, stopping: b.Payrolls[payroll.Name].Stop != nil, adopted: map[int]book.Stranger{},
	}
	p.findRows(b)
	p.findMissing(b)
	p.findReuse(b, now)
	p.reopen(b)
	p.Clashing = clashing(b.Payer, p.entries, p.missing)
	p.findDuplicates()
	p.findRepeated(b)
	p.findHeld(b)
	p.count(b, fees.meter())
	p.Converts = !s.Account.TakesOrders() && p.Due+p.Open > 0
	return p
}

// findRows gives each row its entry, as the sight leaves it. Equal rows can't be told apart, so those that have come furthest go first.
func (p *Preview) findRows(b *book.Book) {
	orders := p.payroll.Orders
	// equals has, at the first row with some terms, all the rows with them.
	firstWith, equals := make(map[book.Terms]int, len(orders)), make([][]int, len(orders))
	for i := range orders {
		first, known := firstWith[orders[i].terms()]
		if !known {
			first, firstWith[orders[i].terms()] = i, i
		}
		equals[first] = append(equals[first], i)
	}
	p.entries = make([]*book.Entry, len(orders))
	b.ReadRows(len(orders), func(first int) {
		if rows := equals[first]; rows != nil {
			for i, e := range p.twins(b, orders[first].terms(), len(rows)) {
				p.entries[rows[i]] = e
			}
		}
	})
}

// twins returns the entries of so many equal rows.
func (p *Preview) twins(b *book.Book, t book.Terms, rows int) (found []*book.Entry) {
	for twin := 0; ; twin++ {
		e := b.Settled(b.Latest(book.NewRow(p.payroll.Name, book.Seconds(p.payroll.Placed), t, twin)), p.seen)
		if twin >= rows && e.Number == 0 && e.Payment == nil {
			break
		}
		found = append(found, e)
	}
	slices.SortStableFunc(found, func(a, b *book.Entry) int { return cmp.Compare(standing(a.State), standing(b.State)) })
	return found[:rows]
}

func standing(s State) int {
	return slices.Index([]State{Paid, Sent, Signed, Cancelling, Lapsed, Cancelled, Dropped, Recorded}, s)
}

// findMissing lists what the payroll has paid, or may yet, for rows that it no longer has.
func (p *Preview) findMissing(b *book.Book) {
	name, placed := p.payroll.Name, book.Seconds(p.payroll.Placed)
	rows, paid := make(map[string]bool, len(p.entries)), map[chain.OrderKey]bool{}
	note := func(e *book.Entry) {
		if rows[e.Key] = true; e.State == Paid {
			paid[e.Payment.OrderKey()] = true
		}
	}
	for _, e := range p.entries {
		note(e)
	}
	for _, e := range b.Entries(func(e *book.Entry) bool { return e.In(name) && !rows[e.Key] }) {
		e = b.Settled(e, p.seen)
		if note(e); e.State == Paid || e.State.Live() {
			p.missing, p.Missing = append(p.missing, e), append(p.Missing, entryOf(e))
		} else if !e.State.Closed() {
			p.withdrawn = append(p.withdrawn, e.Key)
		}
	}
	for round := range b.OpenRound(name, placed) + 1 {
		for _, records := range b.InSeries(book.Series(b.Payer, name, placed, round).Key().Series) {
			if r := records[len(records)-1]; r.Outcome == chain.OrderPaid && r.Meets(placed) && !paid[r.Key] {
				p.MissingElsewhere++
			}
		}
	}
}

func (p *Preview) findReuse(b *book.Book, now chain.Time) {
	if p.payroll.Source == "" || !slices.ContainsFunc(p.entries, (*book.Entry).HasPaid) {
		return
	}
	p.Reused = slices.ContainsFunc(p.entries, func(e *book.Entry) bool { return e.HasPaid() && now.Sub(e.Receipt.Time) > reuseSpan })
	if source := b.Payrolls[p.payroll.Name].Source; source != nil {
		grown := slices.ContainsFunc(p.entries, func(e *book.Entry) bool { return e.Number == 0 })
		p.Reused = p.Reused || grown || (*source != "" && *source != p.payroll.Source)
	}
}

// reopen gives a new order to each row that is still owed.
func (p *Preview) reopen(b *book.Book) {
	for i, e := range p.entries {
		if e.State == Cancelled || e.State == Cancelling {
			p.Cancelled = append(p.Cancelled, i)
			if e.Number == 0 && b.Payrolls[p.payroll.Name].Source != nil {
				p.addedSinceStop++
			}
			p.stopping = p.stopping || e.State == Cancelling
		}
		if (e.State == Dropped && !e.Displaced()) || (e.State == Cancelled && p.payroll.IfCancelled != Skip) {
			next := e.Attempt
			if r, at, ended := b.LastRecord(e, p.seen); ended {
				next = at.After(r.Outcome)
			}
			p.entries[i] = e.Reopened(next)
			p.anew = append(p.anew, i)
		} else if e.Number == 0 && e.State == Recorded {
			p.anew = append(p.anew, i)
		}
	}
}

// findDuplicates lists the rows that may be the same debt as another of the payroll. Of a row with a reference and
// one with none, that is the one with none, unless it has been sent. A row that needs a new order is doubted anew.
func (p *Preview) findDuplicates() {
	sent := func(e *book.Entry) bool { return e.HasPaid() || e.State.Live() }
	isNew := func(i int) bool { _, found := slices.BinarySearch(p.anew, i); return found }
	// These are by bare terms. A row that shares those with no other is no duplicate.
	sharing := make(map[book.Terms]int32, len(p.entries))
	for i := range p.payroll.Orders {
		sharing[p.payroll.Orders[i].terms().Bare()]++
	}
	if len(sharing) == len(p.entries) {
		return
	}
	referenced, newlyReferenced, sentBare := map[book.Terms]bool{}, map[book.Terms]bool{}, map[book.Terms]bool{}
	for i, e := range p.entries {
		if t := e.Terms(); t == t.Bare() {
			sentBare[t] = sentBare[t] || sent(e)
		} else {
			referenced[t.Bare()], newlyReferenced[t.Bare()] = true, newlyReferenced[t.Bare()] || isNew(i)
		}
	}
	seen := map[book.Terms]bool{}
	for i, e := range p.entries {
		t := e.Terms()
		repeats, anew := seen[t], isNew(i)
		switch {
		case repeats:
		case t == t.Bare():
			repeats, anew = referenced[t] && (!sent(e) || !newlyReferenced[t]), anew || newlyReferenced[t]
		case anew && sentBare[t.Bare()]:
			repeats, sentBare[t.Bare()] = true, false
		}
		if repeats && anew && !e.HasPaid() {
			p.Duplicates = append(p.Duplicates, i)
		}
		if repeats && !e.HasPaid() {
			p.UnpaidDuplicates = append(p.UnpaidDuplicates, i)
		}
		seen[t] = true
	}
}

// findRepeated lists the unpaid rows that are like other orders in the book. A row that a run has recorded is doubted only for later ones.
func (p *Preview) findRepeated(b *book.Book) {
	rows, others, unfinished := make(map[book.Terms]bool, len(p.entries)), map[book.Terms][]*book.Entry{}, map[string]bool{}
	for i := range p.payroll.Orders {
		rows[p.payroll.Orders[i].terms().Bare()] = true
	}
	for _, e := range b.Entries(func(e *book.Entry) bool {
		counts := !e.In(p.payroll.Name) && !e.GivenUp() && !slices.Contains(p.payroll.Besides, e.Key)
		if counts && e.Owed() {
			unfinished[e.Payroll] = true
		}
		return counts && rows[e.Terms().Bare()]
	}) {
		others[e.Terms().Bare()] = append(others[e.Terms().Bare()], e)
	}
	if len(others) == 0 {
		return
	}
	type doubt struct {
		book.Terms
		after uint64
	}
	doubted, named, byHand := map[doubt]bool{}, map[*book.Entry]bool{}, map[*book.Entry]bool{}
	for i, e := range p.entries {
		d := doubt{e.Terms(), e.Number}
		if _, asked := doubted[d]; e.Owed() && !asked {
			doubted[d] = false
			rowFollows := false
			for _, other := range slices.Backward(others[d.Bare()]) {
				if other.Number > e.Number && d.Like(other.Reference) {
					doubted[d], named[other] = true, true
					rowFollows = rowFollows || other.Payroll != ""
					byHand[other] = byHand[other] || !rowFollows
				}
			}
		}
		if e.Owed() && doubted[d] {
			p.Repeated = append(p.Repeated, i)
		}
	}
	for _, e := range b.Entries(func(e *book.Entry) bool { return named[e] }) {
		if e.Payroll == "" || p.RepeatedIn[e.Payroll] == 0 {
			p.RepeatedUnder = append(p.RepeatedUnder, cmp.Or(e.Payroll, e.Key))
		}
		if byHand[e] {
			p.ByHand = append(p.ByHand, e.Key)
		}
		if p.RepeatedIn[e.Payroll]++; e.Payroll != "" && unfinished[e.Payroll] {
			p.unfinished = e.Payroll
		}
	}
}

// findHeld is the comparison of a payroll with its key's nonce payments. A skip takes the first that fits from HeldSince on, and exact ones first.
func (p *Preview) findHeld(b *book.Book) {
	var barred []int
	for i, e := range p.entries {
		if e.Stuck(p.seen) {
			p.stuck++
		} else if (e.Owed() || e.State == Cancelled) && !b.Dismissed && b.Barred(e, p.seen) {
			barred = append(barred, i)
		}
	}
	skips, taken := p.payroll.IfHeld == Skip && p.payroll.HeldSince != 0, map[uint64]bool{}
	p.Unseen = barred != nil && b.LacksSome(p.seen.Account) && (p.payroll.HeldSince == 0 || !b.ShowsBackTo(p.payroll.HeldSince, p.seen.Account))
	for _, exact := range []bool{true, false} {
		for _, i := range barred {
			for _, s := range b.Alike(p.entries[i].Terms()) {
				if s.Unrelated || s.Receipt.Time < p.payroll.HeldSince {
					continue
				}
				if _, paired := p.adopted[i]; skips && !paired && !taken[s.Payment.Nonce] && (!exact || book.TermsOf(&s.Payment) == p.entries[i].Terms()) {
					p.adopted[i], taken[s.Payment.Nonce] = s, true
				}
				if exact && (len(p.Held) == 0 || p.Held[len(p.Held)-1] != i) {
					p.Held = append(p.Held, i)
				}
				p.HeldFrom, p.HeldUntil = min(cmp.Or(p.HeldFrom, s.Receipt.Time), s.Receipt.Time), max(p.HeldUntil, s.Receipt.Time)
			}
		}
	}
	p.Cancelled = slices.DeleteFunc(p.Cancelled, func(i int) bool { _, paid := p.adopted[i]; return paid })
}

// count adds up what is left to pay.
func (p *Preview) count(b *book.Book, feeFor func(payee chain.Key) uint64) {
	add := func(sum *big.Int, n uint64) { sum.Add(sum, new(big.Int).SetUint64(n)) }
	unanchored, own := new(big.Int), make(map[string]bool, len(p.entries))
	takes := func(e *book.Entry) {
		// One that overdraws by itself takes nothing.
		if sum := map[bool]*big.Int{true: unanchored, false: p.Owed}[e.HasPaid()]; e.Amount < max(p.Balance, p.seen.Account.Balance) {
			add(sum, e.Amount)
			add(sum, feeFor(e.To))
		}
	}
	for i, e := range p.entries {
		_, skipped := p.adopted[i]
		switch own[e.Key] = true; {
		case skipped || e.HasPaid():
			p.PaidEarlier++
		case e.State.Live():
			p.Open++
		case !e.State.Closed():
			p.Due++
			add(p.Total, e.Amount)
			add(p.Fees, feeFor(e.To))
		}
		if e.State.Live() && !skipped {
			takes(e)
		}
	}
	for _, e := range b.OpenEntries(func(e *book.Entry) bool { return e.State == Sent && !own[e.Key] }) {
		if _, entered := b.First(e.Order(b.Payer).Key(), e.Placed); !entered && (e.Since == 0 || !p.seen.Outlasts(e.Since)) {
			takes(e)
		}
	}
	// A row may have committed unseen, so the anchored balance, which no open order has touched, will do as well.
	needed := new(big.Int).Add(p.Total, p.Fees)
	needed.Add(needed, p.Owed)
	if anchored := new(big.Int).SetUint64(p.seen.Account.Balance); p.Due > 0 && needed.Cmp(new(big.Int).SetUint64(p.Balance)) > 0 &&
		(p.Open == 0 || unanchored.Add(unanchored, needed).Cmp(anchored) > 0) {
		p.short = fmt.Errorf("the %d payments to be made need %d with their fees%s, but the wallet has %d, so none of them was sent", p.Due, needed, p.owedText(), p.Balance)
	}
}

// record writes the plan into the book.
func (p *Preview) record(b *book.Book) {
	if p.withdrawn != nil {
		b.Write(book.Page{Withdrawn: p.withdrawn})
	}
	noteSource(b, p.payroll, p.payroll.Source)
	for _, i := range p.Repeated { // so that the answer stands until a newer order is like it
		p.entries[i] = p.entries[i].InState(p.entries[i].State)
		p.entries[i].Number = 0
	}
	for i, e := range p.entries {
		if s, skipped := p.adopted[i]; skipped {
			e = b.Adopt(e, s)
		}
		p.entries[i] = b.Put(e)
	}
}
