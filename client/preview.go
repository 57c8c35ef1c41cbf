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
	// ErrSkipUnclear and ErrHeldUnclear mean that Skip could take last month's payment for this month's.
	// Payroll.RepeatedSince settles the first, and Payroll.HeldSince the second.
	ErrSkipUnclear = errors.New("some of the orders to skip may be other debts")
	ErrHeldUnclear = fmt.Errorf("%w, and it is unclear which payments were this payroll's", ErrHeld)
	// ErrOvertaken means that PayAnyway may have been said before the equal orders existed. Skip those rows, or cancel them first.
	ErrOvertaken = errors.New("some unpaid rows equal orders that were made after them, and may have been paid that way")
	// ErrSkipSent means that an earlier run was told to pay what this one is told to skip. Cancel those orders first.
	ErrSkipSent = errors.New("some of the orders to skip have been sent, and may still pay")
	// ErrSkipUnpaid means that Skip would pay a row with another order's reference. Pay or cancel that order first.
	ErrSkipUnpaid = errors.New("some of the orders to skip are unpaid, and have another reference than their rows")
)

// A Preview says what a payroll would do now. Its lists hold indexes into the payroll's orders.
type Preview struct {
	// Due counts the orders that would be signed, and Total and Fees are what they would cost.
	Due         int
	Total, Fees *big.Int
	Balance     uint64
	// PaidEarlier counts those that are proven paid or would be skipped as paid, and Open those that may have been sent.
	PaidEarlier, Open int
	// Duplicates are new, and equal to an order before them. UnpaidDuplicates adds those of earlier runs that have not paid.
	Duplicates, UnpaidDuplicates []int
	// Repeated are unpaid, but the book has their payee and amount elsewhere, with the same reference or with none on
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
	// earlier has each row's order in an earlier run, or nil.
	earlier []*Entry
	// overruled counts the repeated rows to skip that an earlier run took for new debts, and sentToSkip those to skip that one has sent.
	overruled, sentToSkip int
	// overtaken counts the rows that were repeated after an earlier run recorded them.
	overtaken int
	// unpaidToSkip is an unsigned order that would be paid for a row, though its reference differs.
	unpaidToSkip *Entry
	// unfinished names a payroll that this one repeats, and that still has rows to pay.
	unfinished string
	// outdated names a payroll that this one repeats, and that a later one has repeated too.
	outdated string
	// heldUnclear says that the held orders' matches may be of several payrolls, and unknownSince that the book lacks RepeatedSince.
	heldUnclear, unknownSince bool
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
	case p.unknownSince:
		return fmt.Errorf("%w: it has no payroll %q", ErrNoOrder, payroll.RepeatedSince)
	case len(p.Missing) > 0: // A corrected amount would be paid on top of the first.
		e := &p.Missing[0]
		return fmt.Errorf("%w: %d to %s, with reference %d (%d in all)", ErrPayrollChanged, e.Amount, e.To, e.Reference, len(p.Missing))
	case p.Reused && payroll.IfRepeated != Skip:
		return fmt.Errorf("%w: %d of its %d orders were paid as %q, by an earlier run", ErrPayrollReused, p.PaidEarlier, rows, payroll.Name)
	case len(p.Repeated) > 0 && payroll.IfRepeated == "":
		return fmt.Errorf("%d of its %d %w, %s", len(p.Repeated), rows, ErrPayrollRepeated, p.elsewhere())
	case p.outdated != "" && payroll.IfRepeated == Skip && payroll.RepeatedSince == "":
		return fmt.Errorf("%w: %d are in %q, whose orders a later payroll has repeated", ErrSkipUnclear, p.RepeatedIn[p.outdated], p.outdated)
	case p.overruled > 0 && payroll.RepeatedSince == "": // Skip may also mean "only the rest", and last month's payments must not pass for those.
		return fmt.Errorf("%w: an earlier run of %q took %d for new ones, though they equal orders of %s", ErrSkipUnclear, payroll.Name, p.overruled, p.elsewhere())
	case p.sentToSkip > 0:
		return fmt.Errorf("%w: %d of %q", ErrSkipSent, p.sentToSkip, payroll.Name)
	case p.unpaidToSkip != nil:
		return fmt.Errorf("%w, as with %q", ErrSkipUnpaid, cmp.Or(p.unpaidToSkip.Payroll, p.unpaidToSkip.Key))
	case p.unfinished != "" && payroll.IfRepeated == PayAnyway: // Whoever pays the same rows each month always says so, even with a slip in the name.
		return fmt.Errorf("%w: %q, which has %d of these %d orders", ErrUnfinished, p.unfinished, p.RepeatedIn[p.unfinished], rows)
	case p.overtaken > 0:
		return fmt.Errorf("%w: %d of %q", ErrOvertaken, p.overtaken, payroll.Name)
	case len(p.Cancelled) > 0 && payroll.IfCancelled == "":
		return fmt.Errorf("for %d of its %d orders, %w", len(p.Cancelled), rows, ErrCancelled)
	case p.heldUnclear && payroll.IfHeld != PayAnyway:
		return fmt.Errorf("for %d of its %d orders, %w: the book lacks equal payments of %s to %s, and %s",
			len(p.Held), rows, ErrHeldUnclear, dated(p.HeldFrom), dated(p.HeldUntil), p.whyUnclear())
	case len(p.Held) > 0 && payroll.IfHeld == "":
		return fmt.Errorf("for %d of its %d orders, %w: the book lacks equal payments of %s to %s", len(p.Held), rows, ErrHeld, dated(p.HeldFrom), dated(p.HeldUntil))
	case p.Unseen && p.Due > 0 && payroll.IfHeld != PayAnyway:
		return fmt.Errorf("for %d of its %d orders, %w: the book lacks some of the account's payments, and no node shows them; an archive would", p.Due, rows, ErrHeld)
	case p.Due > 0 && needed.Cmp(new(big.Int).SetUint64(p.Balance)) > 0:
		return fmt.Errorf("the %d payments to be made need %d with their fees, but the wallet has %d, so none of them was sent", p.Due+p.Open, needed, p.Balance)
	}
	return nil
}

func (p *Preview) whyUnclear() string {
	if p.Unseen {
		return "older ones that only an archive can show"
	}
	return "they seem to be of several payrolls"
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
