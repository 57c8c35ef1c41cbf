package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"harbor.example/kestrel/chain"
)

// The ways in which a payroll may be a mistake, beside ErrHeld and ErrCancelled. Each is refused before anything is sent.
var (
	ErrPayrollChanged  = errors.New("the payroll has lost or changed an order that has paid, or may yet")
	ErrPayrollRepeated = errors.New("orders belong to another payroll")
	ErrPayrollReused   = errors.New("the payroll's name was used before")
)

// A Preview says what a payroll would do now. Its lists hold indexes into the payroll's orders.
type Preview struct {
	// Due counts the orders that would be signed, and Total and Fees are what they would cost.
	Due         int
	Total, Fees *big.Int
	Balance     uint64
	// PaidEarlier counts those that are proven paid or would be skipped as paid, and Open those that may have been sent.
	PaidEarlier, Open int
	// Duplicates are new, and equal to an order before them.
	Duplicates []int
	// Repeated are new, but the book has their payee and amount elsewhere, with the same reference or with none on
	// one side. RepeatedIn counts them by payroll, and single orders under "". Skip takes those for them.
	Repeated   []int
	RepeatedIn map[string]int
	// Reused says that the payroll's paid orders may be those of the one before: see Payroll.Source.
	Reused bool
	// Held match payments that the book lacks, dated from HeldFrom to HeldUntil: see ErrHeld. Unseen says that no node shows some.
	Held                []int
	HeldFrom, HeldUntil chain.Time
	Unseen              bool
	// Cancelled were cancelled in an earlier run.
	Cancelled []int
	// Missing are orders of an earlier run that have paid or may yet, and that the payroll no longer has.
	Missing []Entry

	payroll *Payroll
	// entries has the book's order for each of the payroll's, or nil if that is to be recorded.
	entries   []*Entry
	withdrawn []string
	// unfinished names a payroll that this one repeats, and that still has rows to pay.
	unfinished string
	// owed is what the open orders will take from the balance.
	owed *big.Int
}

// Preview signs nothing, records no order, and sends nothing that could pay.
func (w *Wallet) Preview(ctx context.Context, payroll Payroll) (preview *Preview, err error) {
	if err := w.checkPayroll(&payroll); err != nil {
		return nil, err
	}
	v, err := w.survey(ctx, true)
	if err != nil {
		return nil, err
	}
	err = w.shelf.use(ctx, func(b *book) { preview = w.plan(b, &payroll, &v) })
	return preview, err
}

// Err returns the first reason why PayMany would refuse the payroll.
func (p *Preview) Err() error {
	payroll, rows := p.payroll, len(p.entries)
	needed := new(big.Int).Add(p.Total, p.Fees)
	needed.Add(needed, p.owed)
	switch {
	case len(p.Missing) > 0: // A corrected amount would be paid on top of the first.
		e := &p.Missing[0]
		return fmt.Errorf("%w: %d to %s, with reference %d (%d in all)", ErrPayrollChanged, e.Amount, e.To, e.Reference, len(p.Missing))
	case p.Reused && payroll.IfRepeated != Skip:
		return fmt.Errorf("%w: %d of its %d orders were paid as %q, by a run that had finished or read another file", ErrPayrollReused, p.PaidEarlier, rows, payroll.Name)
	case len(p.Repeated) > 0 && payroll.IfRepeated == "":
		return fmt.Errorf("%d of its %d %w, %s", len(p.Repeated), rows, ErrPayrollRepeated, p.elsewhere())
	case p.unfinished != "" && payroll.IfRepeated == PayAnyway: // Whoever pays the same rows each month always says so, even with a slip in the name.
		return fmt.Errorf("%w: %q, which has %d of these %d orders", ErrUnfinished, p.unfinished, p.RepeatedIn[p.unfinished], rows)
	case len(p.Cancelled) > 0 && payroll.IfCancelled == "":
		return fmt.Errorf("for %d of its %d orders, %w", len(p.Cancelled), rows, ErrCancelled)
	case len(p.Held) > 0 && payroll.IfHeld == "":
		return fmt.Errorf("for %d of its %d orders, %w: the book lacks equal payments of %s to %s", len(p.Held), rows, ErrHeld, dated(p.HeldFrom), dated(p.HeldUntil))
	case p.Unseen && p.Due > 0 && payroll.IfHeld != PayAnyway:
		return fmt.Errorf("for %d of its %d orders, %w: the book lacks some of the account's payments, and no node shows them; an archive would", p.Due, rows, ErrHeld)
	case p.Due > 0 && needed.Cmp(new(big.Int).SetUint64(p.Balance)) > 0:
		return fmt.Errorf("the %d payments to be made need %d with their fees, but the wallet has %d, so none of them was sent", p.Due+p.Open, needed, p.Balance)
	}
	return nil
}

func (p *Preview) elsewhere() (text string) {
	for i, name := range slices.Sorted(maps.Keys(p.RepeatedIn)) {
		if i > 0 {
			text += " and "
		}
		if name == "" {
			text += fmt.Sprintf("or are single orders (%d)", p.RepeatedIn[name])
		} else {
			text += fmt.Sprintf("%q (%d)", name, p.RepeatedIn[name])
		}
	}
	return text
}

// plan finds the book's order for each of a payroll's.
func (w *Wallet) plan(b *book, payroll *Payroll, v *view) *Preview {
	p := &Preview{
		Total: new(big.Int), Fees: new(big.Int), owed: new(big.Int), Balance: v.Committed.Balance, RepeatedIn: map[string]int{},
		Unseen: v.unseen > b.Compared, payroll: payroll, entries: make([]*Entry, len(payroll.Orders)),
	}
	own := b.entries(func(e *Entry) bool { return e.Payroll == payroll.Name })
	fresh := p.matchOwn(own)
	if source, known := b.sources[payroll.Name]; known && payroll.Source != "" && slices.ContainsFunc(own, (*Entry).paid) {
		finished := !slices.ContainsFunc(own, (*Entry).owed)
		p.Reused = (source != "" && source != payroll.Source) || (finished && len(fresh) > 0)
	}
	if len(fresh) > 0 {
		p.matchOthers(fresh, b.entries(func(e *Entry) bool { return e.Payroll != payroll.Name }), v.Final.Nonce)
	}
	p.count(b, v, w.client.genesis.Fee)
	return p
}

// standing ranks the orders that could stand for a row. The lowest goes first.
func standing(e *Entry) int {
	return slices.Index([]State{Paid, Sent, Signed, Cancelling, Lapsed, Held, Recorded, Cancelled, Dropped}, e.State)
}

// matchOwn gives each row an order of an earlier run, and returns the rows that have none.
func (p *Preview) matchOwn(own []*Entry) (fresh []int) {
	earlier, seen := map[terms][]*Entry{}, map[terms]bool{}
	for _, e := range slices.SortedStableFunc(slices.Values(own), func(a, b *Entry) int { return cmp.Compare(standing(a), standing(b)) }) {
		earlier[e.terms()] = append(earlier[e.terms()], e)
	}
	for i := range p.entries {
		t := p.payroll.Orders[i].terms()
		if len(earlier[t]) > 0 {
			p.entries[i], earlier[t] = earlier[t][0], earlier[t][1:]
		} else {
			fresh = append(fresh, i)
		}
		switch e := p.entries[i]; {
		case e == nil && seen[t]:
			p.Duplicates = append(p.Duplicates, i)
		case e == nil:
		case e.State == Cancelled:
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
				p.withdrawn = append(p.withdrawn, e.Key)
			} else if e.State.live() || e.State == Paid {
				p.Missing = append(p.Missing, *e)
			}
		}
	}
	slices.SortFunc(p.Missing, func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
	return fresh
}

// matchOthers looks for each new row among the other orders, newest first.
func (p *Preview) matchOthers(fresh []int, others []*Entry, finalNonce uint64) {
	exact, loose, taken := map[terms][]*Entry{}, map[terms][]*Entry{}, map[*Entry]bool{}
	for _, e := range others {
		exact[e.terms()] = append(exact[e.terms()], e)
		if !e.State.unsigned() { // or skipping the row would pay it with the other's reference
			loose[terms{e.To, e.Amount, 0}] = append(loose[terms{e.To, e.Amount, 0}], e)
		}
	}
	newest := func(lists map[terms][]*Entry, t terms) *Entry {
		for list := lists[t]; len(list) > 0; list = lists[t] {
			if e := list[len(list)-1]; !taken[e] {
				return e
			}
			lists[t] = list[:len(list)-1]
		}
		return nil
	}
	for _, i := range fresh {
		t := p.payroll.Orders[i].terms()
		bare := terms{t.to, t.amount, 0}
		e := newest(exact, t)
		if e == nil && t == bare {
			e = newest(loose, bare)
		} else if other := newest(exact, bare); e == nil && other != nil && !other.State.unsigned() {
			e = other
		}
		if e == nil {
			continue
		}
		taken[e] = true
		if e.State == Cancelled || e.State == Dropped {
			continue
		}
		p.Repeated = append(p.Repeated, i)
		p.RepeatedIn[e.Payroll]++
		if p.payroll.IfRepeated == Skip {
			p.entries[i] = e
		}
	}
	for _, e := range others {
		// One whose nonce is used is no longer the wallet's to finish or cancel.
		if e.Payroll != "" && p.RepeatedIn[e.Payroll] > 0 && e.owed() && (e.State.unsigned() || e.Payment.Nonce >= finalNonce) {
			p.unfinished = e.Payroll
		}
	}
}

// count applies the hold rule, and adds up what is left to pay.
func (p *Preview) count(b *book, v *view, fee uint64) {
	rule := holdRule{matched: map[terms]int{}}
	add := func(sum *big.Int, n uint64) { sum.Add(sum, new(big.Int).SetUint64(n)) }
	for i, e := range p.entries {
		switch {
		case e == nil || e.State.unsigned():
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
}

func (p *Preview) hold(b *book, rule *holdRule, row int) bool {
	_, match := rule.judge(b, p.payroll.Orders[row].terms(), "")
	if match != nil {
		p.Held = append(p.Held, row)
		p.HeldFrom, p.HeldUntil = min(cmp.Or(p.HeldFrom, match.Time), match.Time), max(p.HeldUntil, match.Time)
	}
	return match != nil
}
