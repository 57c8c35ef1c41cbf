package client

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/api"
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

// An outlook is what a plan goes by, beside the book.
type outlook struct {
	seen book.Sight
	asOf asOf
	// alike are the key's recent payments that are like a row.
	alike []api.AccountPayment
	// balance is the committed one, which has already paid for so many seals and stops that the sight lacks.
	balance uint64
	prepaid int
	fees    tariff
	now     chain.Time
	// lasts reports whether rows can still be signed from a seal.
	lasts func(seal book.Record) bool
}

// newPlan works out what a run would do. It changes nothing.
func newPlan(b *book.Book, payroll *Payroll, o outlook) *Preview {
	p := &Preview{
		Total: new(big.Int), Fees: new(big.Int), Owed: new(big.Int), Balance: o.balance, RepeatedIn: map[string]int{},
		payroll: payroll, seen: o.seen, asOf: o.asOf, tariff: o.fees, stopping: b.Payrolls[payroll.Name].Stop != nil, adopted: map[int]book.Stranger{},
	}
	p.findRows(b)
	p.findRound(b, o)
	p.findMissing(b)
	p.findReuse(b, o.now)
	p.findResumed(b)
	p.reopen(b)
	p.countNewRound(b, o)
	p.Clashing = clashing(b.Payer, p.entries, p.missing)
	p.findDuplicates()
	p.findRepeated(b)
	p.findPaidElsewhere(b, o.alike)
	p.findHeld(b)
	p.listSkipped()
	p.count(b, o.fees.meter())
	p.Converts = !o.seen.Account.TakesOrders() && p.Due+p.Open > 0
	return p
}

func (p *Preview) findRound(b *book.Book, o outlook) {
	rounds := b.Rounds(p.payroll.Name, book.Seconds(p.payroll.Placed))
	p.round, p.toSeal = rounds.For(p.sheet)
	p.toSeal = max(p.toSeal-o.prepaid, 0) + b.FeesToEnd(p.payroll.formers, p.payroll.given, book.Seconds(p.payroll.Placed))
	p.waivedGap, p.stoppedAgain = rounds.HaveWaivedGap(p.seen), b.StoppedAgain(p.payroll.Name, book.Seconds(p.payroll.Placed), p.payroll.formers)
	p.replaces = len(p.entries) > 0 && p.round > rounds.Open()
}

// countNewRound allows for the seal and the stop that a retried row may need.
func (p *Preview) countNewRound(b *book.Book, o outlook) {
	rounds := b.Rounds(p.payroll.Name, book.Seconds(p.payroll.Placed))
	seal, sealed := rounds.LastSeal(p.round)
	needsOne := func(lasts bool) bool {
		return sealed && slices.ContainsFunc(p.entries, func(e *book.Entry) bool { return e.Owed() && e.Round == p.round && rounds.HidesTry(e, lasts) })
	}
	if needsOne(o.lasts(seal)) {
		p.toSeal = max(p.toSeal, 2-o.prepaid)
	} else if needsOne(false) {
		p.maySeal = 2
	}
}

// findRows gives each row its entry, as the sight leaves it. Equal rows can't be told apart, so those that have come furthest go first.
func (p *Preview) findRows(b *book.Book) {
	orders := p.payroll.Orders
	// equals has, at the first row with some terms, all the rows with them.
	firstWith, equals := make(map[book.Terms]int, len(orders)), make([][]int, len(orders))
	terms := make([]book.Terms, len(orders))
	for i := range orders {
		terms[i] = orders[i].terms()
		first, known := firstWith[orders[i].terms()]
		if !known {
			first, firstWith[orders[i].terms()] = i, i
		}
		equals[first] = append(equals[first], i)
	}
	p.entries, p.sheet = make([]*book.Entry, len(orders)), book.SheetHash(terms)
	b.ReadRows(len(orders), func(first int) {
		if rows := equals[first]; rows != nil {
			for i, e := range p.twins(b, orders[first].terms(), len(rows)) {
				p.entries[rows[i]] = e
			}
		}
	})
	// Another book may take other twins for these rows, so that must count as another sheet.
	for _, rows := range equals {
		if slices.ContainsFunc(rows, func(i int) bool { return p.entries[i].Twin >= len(rows) }) {
			for _, i := range rows {
				p.sheet += book.TwinHash(p.entries[i])
			}
		}
	}
	for _, rows := range equals {
		for _, i := range rows {
			if e := p.entries[i]; len(rows) > 1 && e.State != Paid && e.Sheet != p.sheet {
				p.entries[i] = e.InState(e.State)
				p.entries[i].Sheet = p.sheet
			}
		}
	}
}

// twins returns the entries of so many equal rows.
func (p *Preview) twins(b *book.Book, t book.Terms, rows int) (found []*book.Entry) {
	for twin := 0; ; twin++ {
		e := b.SettledRow(b.Latest(book.NewRow(p.payroll.Name, book.Seconds(p.payroll.Placed), t, twin)), p.seen)
		if e = b.Across(e, p.payroll.formers, p.seen); twin >= rows && e.Number == 0 && e.Payment == nil && !b.IsVoided(e, p.seen) {
			break
		}
		if e.Unproven && twin < rows {
			if sheet, known := b.Rounds(e.Payroll, e.Placed).Sheet(e.Round); known && sheet == p.sheet { // no other row could be signed in that round
				e = e.InState(Paid)
				e.Unproven = false
			}
		}
		found = append(found, e)
	}
	if len(found) == 1 {
		return found
	}
	sealed, sheet := b.SealBeforeLastVoid(found, p.seen)
	slices.SortStableFunc(found, func(a, b *book.Entry) int { return cmp.Compare(standing(a, sealed, sheet), standing(b, sealed, sheet)) })
	// A row that no run has had must be the one that is doubted as a duplicate.
	isNew := func(e *book.Entry) int { return map[bool]int{true: 1}[e.Number == 0 && e.State == Recorded] }
	slices.SortStableFunc(found[:rows], func(a, b *book.Entry) int { return cmp.Compare(isNew(a), isNew(b)) })
	return found[:rows]
}

// standing puts cancelled rows late, since those are the ones that a payer takes out of a sheet. But a cancelled row must not pay as a twin that had
// left the sheet before. Such a one is out of the book, or was last signed before the seal under which the row was voided, or recorded for another sheet.
func standing(e *book.Entry, sealed, sheet uint64) int {
	states := []State{Paid, Sent, Signed, Lapsed, Dropped, Recorded, Cancelling, Cancelled}
	rank := slices.Index(states, e.State)
	switch {
	case (e.State == Lapsed || e.State == Dropped) && e.Payment != nil && e.Payment.Since() < sealed,
		e.State == Recorded && e.Number != 0 && sealed != 0 && e.Sheet != sheet:
		return rank + 2*len(states)
	case e.State != Paid && e.Number == 0:
		return rank + len(states)
	}
	return rank
}

// findMissing lists what the payroll has paid, or may yet, for rows that it no longer has.
func (p *Preview) findMissing(b *book.Book) {
	name, placed := p.payroll.Name, book.Seconds(p.payroll.Placed)
	rows, known := make(map[string]string, len(p.entries)), slices.Clone(p.entries)
	for _, e := range p.entries {
		rows[e.PlainKey()] = e.Key
	}
	listed := sync.OnceValue(func() map[book.Terms]bool {
		terms := make(map[book.Terms]bool, len(p.entries))
		for _, e := range p.entries {
			terms[e.Terms()] = true
		}
		return terms
	})
	for _, e := range b.Entries(func(e *book.Entry) bool { return p.payroll.has(e) && rows[e.PlainKey()] != e.Key }) {
		e = b.Settled(e, p.seen)
		switch known = append(known, e); {
		case (!e.State.Closed() && !e.State.Live()) || (e.GivenUp() && !e.In(name) && rows[e.PlainKey()] != "") || (e.State == Dropped && !e.Displaced() && listed()[e.Terms()]):
			p.withdrawn = append(p.withdrawn, e.Key)
		case !e.GivenUp() && rows[e.PlainKey()] == "":
			p.missing, p.Missing = append(p.missing, e), append(p.Missing, entryOf(e))
		}
	}
	for _, name := range append([]string{name}, p.payroll.formers...) {
		p.MissingElsewhere += len(b.PaidBesides(name, placed, known, p.seen))
	}
}

func (p *Preview) findReuse(b *book.Book, now chain.Time) {
	if p.payroll.Source == "" || !slices.ContainsFunc(p.entries, (*book.Entry).HasPaid) {
		return
	}
	p.Reused = slices.ContainsFunc(p.entries, func(e *book.Entry) bool { return e.HasPaid() && now.Sub(e.Receipt.Time) > reuseSpan })
	if source := b.Payrolls[p.payroll.Name].Source; source != nil {
		grown := slices.ContainsFunc(p.entries, func(e *book.Entry) bool { return p.isAdded(b, e) })
		p.Reused = p.Reused || grown || (*source != "" && *source != p.payroll.Source)
	}
}

func (p *Preview) findResumed(b *book.Book) {
	rounds := b.Rounds(p.payroll.Name, book.Seconds(p.payroll.Placed))
	seal, sealed := rounds.LastSeal(p.round)
	followsCancel := p.round > 0 && rounds.Cancelled(p.round-1)
	p.resumed = sealed && !p.seen.Outlasts(seal.Second) && slices.ContainsFunc(p.entries, func(e *book.Entry) bool {
		if e.State != Cancelled {
			return false
		}
		last, _ := b.LastOutcome(e, p.seen)
		return (followsCancel && last.Outcome == chain.OrderStopped) || rounds.IsUndone(p.round, b.LastCancel(e, p.payroll.formers, p.seen))
	})
}

// isAdded reports whether the book lacks a row under every spelling.
func (p *Preview) isAdded(b *book.Book, e *book.Entry) bool {
	return e.Number == 0 && !slices.ContainsFunc(p.payroll.formers, func(name string) bool { return b.Order(e.Under(name).Key) != nil })
}

// reopen gives a new order to each row that is still owed.
func (p *Preview) reopen(b *book.Book) {
	for i, e := range p.entries {
		if e.State == Cancelled || e.State == Cancelling {
			p.Cancelled = append(p.Cancelled, i)
			if p.isAdded(b, e) && b.Payrolls[p.payroll.Name].Source != nil {
				p.addedSinceStop++
			}
			p.stopping = p.stopping || e.State == Cancelling
		}
		if (e.State == Dropped && !e.Displaced()) || (e.State == Cancelled && p.uncancels(b, e)) {
			p.entries[i] = e.Reopened(b.OpenAttempt(e, p.seen))
			p.entries[i].Undone = max(e.Undone, b.LastCancel(e, p.payroll.formers, p.seen))
			if void, found := b.StrayVoid(p.entries[i], p.seen); found {
				p.entries[i].Since = void.Second
			}
			p.entries[i].Number = 0 // it raised no doubt while it was closed, so it is compared with all orders again
			p.anew = append(p.anew, i)
		} else if e.Number == 0 && e.State == Recorded {
			p.anew = append(p.anew, i)
		}
	}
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
		switch own[e.PlainKey()] = true; {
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
	if p.Due+p.Open > 0 || p.replaces {
		add(p.Fees, uint64(p.toSeal)*feeFor(b.Payer))
	}
	for _, e := range b.OpenEntries(func(e *book.Entry) bool { return e.State == Sent && !own[e.PlainKey()] }) {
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
	add(p.Fees, uint64(p.maySeal)*feeFor(b.Payer))
}

// record writes the plan into the book.
func (p *Preview) record(b *book.Book) {
	if p.withdrawn != nil {
		b.Write(book.Page{Withdrawn: p.withdrawn})
	}
	noteSource(b, p.payroll, p.payroll.Source)
	for _, name := range p.payroll.formers { // the run takes over what is left of a cancel
		if note, booked := b.Payrolls[name]; note.Stop != nil || (!booked && name == p.payroll.given) {
			note.Placed, note.Stop = book.Seconds(p.payroll.Placed), nil
			b.Write(book.Page{Payrolls: map[string]book.PayrollNote{name: note}})
		}
	}
	if note := b.Payrolls[p.payroll.Name]; p.compared > note.Compared {
		note.Compared = p.compared
		b.Write(book.Page{Payrolls: map[string]book.PayrollNote{p.payroll.Name: note}})
	}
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
