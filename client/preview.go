package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

// The ways in which a payroll may be a mistake, beside ErrHeld and ErrCancelled. Each is refused before anything is sent.
var (
	ErrPayrollChanged  = errors.New("the payroll has lost or changed an order that has paid, or may yet")
	ErrPayrollRepeated = errors.New("orders belong to another payroll")
	ErrPaidByHand      = errors.New("a row may have been paid by hand")
	ErrDuplicates      = errors.New("the payroll has equal rows")
	ErrPayrollReused   = errors.New("the payroll's name was used before")
	ErrUnfinished      = errors.New("another payroll is unfinished")
	ErrStopping        = errors.New("a cancel of the payroll's rows is under way")
	// ErrRowsClash means that two rows have the same short hash, as happens in about one of 100,000 payrolls of 100,000 rows.
	ErrRowsClash = errors.New("the ledger would take two different rows for one order, and pay only one of them")
	// ErrPayrollStopped means that rows were added to a cancelled payroll. Skipping what is cancelled would skip them too.
	ErrPayrollStopped = errors.New("the payroll has new rows, which its cancel covers too")
	// ErrResumed means that rows which were to be skipped as cancelled may pay.
	ErrResumed = errors.New("another device has resumed the payroll since its cancel, so its rows may yet pay; cancel it again, or let that run finish")
	// ErrRoundsWaived is settled by a book that has no waiver.
	ErrRoundsWaived = errors.New("the payroll has changed or been resumed among the payments that this book has waived; use the book that began it, or a new book and an archive")
	// ErrUncompared is settled once the silent node answers, or is left out of the nodes.
	ErrUncompared = errors.New("another device may have paid a row by hand, in blocks that some nodes have pruned")
	// ErrSkipUnaccepted is settled by checking Preview.Skipped, and giving its Token as Payroll.Accept.
	ErrSkipUnaccepted = fmt.Errorf("%w, and the list of those payments needs a check", ErrHeld)
	// ErrHeldPruned is settled by an archive, or by a HeldSince that the nodes' history reaches.
	ErrHeldPruned = fmt.Errorf("%w, and the nodes have pruned some payments of that time", ErrHeld)
)

var errStoppedAgain = fmt.Errorf("%w, from another device, so finish it from this one; as far as that device knows, %w", ErrStopping, ErrCancelled)

const namesShown = 12

// A SkippedRow is a row, by its index, and the nonce payment that would count as its own.
type SkippedRow struct {
	Row     int
	Payment chain.Payment
	Receipt chain.Receipt
}

// A Preview says what a payroll would do now. Its lists hold indexes into the payroll's orders.
type Preview struct {
	// Due counts the orders that would be signed, and Total and Fees are what they would cost.
	// Fees allow for sealing the sheet, for opening accounts, and for any rise that comes before the orders expire.
	Due         int
	Total, Fees *big.Int
	Balance     uint64
	// Owed is what the book's open orders may take from the balance too.
	Owed *big.Int
	// PaidEarlier counts those that are proven paid or would be skipped as paid, and Open those that may have been sent.
	PaidEarlier, Open int
	// Converts says that the key has paid by nonce, and would be converted first.
	Converts bool
	// Duplicates need new orders, and are equal to another of the orders, if only by having no reference. UnpaidDuplicates adds those of earlier runs that have not paid.
	Duplicates, UnpaidDuplicates []int
	// Clashing have the same short hash as another row, of this run or an earlier one.
	Clashing []int
	// Repeated are unpaid, but the book has their payee and amount elsewhere, with the same reference or with none on
	// one side. RepeatedIn counts those orders by payroll, and single ones under "". RepeatedUnder has the payrolls' names
	// and the single orders' keys, oldest first.
	Repeated      []int
	RepeatedIn    map[string]int
	RepeatedUnder []string
	// ByHand has the keys of those single orders that no like row of a payroll has followed: see Payroll.Besides.
	// For one that the book lacks, it has the ID of its payment.
	ByHand []string
	// Reused says that the payroll's paid orders may be those of the one before: see Payroll.Source.
	Reused bool
	// Held are like nonce payments from HeldFrom to HeldUntil: see ErrHeld. Unseen says that no node shows some of the key's nonce payments.
	Held                []int
	HeldFrom, HeldUntil chain.Time
	Unseen              bool
	// Skipped is what IfHeld: Skip would do, and Token stands for just that list.
	Skipped []SkippedRow
	Token   string
	// Cancelled were cancelled since an earlier run.
	Cancelled []int
	// Missing are orders of an earlier run that have paid or may yet, and that the payroll no longer has.
	// MissingElsewhere counts those that another book has paid.
	Missing          []Entry
	MissingElsewhere int

	payroll *Payroll
	seen    book.Sight
	tariff  tariff
	// sheet is the hash of the rows, and round the one that is to be sealed with it. That takes so many seals and stops.
	// maySeal more are needed only if the seal runs out during the run.
	sheet                  uint64
	round, toSeal, maySeal int
	// entries has each row's order, and anew lists the rows whose order is new.
	entries   []*book.Entry
	anew      []int
	missing   []*book.Entry
	withdrawn []string
	// adopted has the nonce payment of each row that is skipped for one.
	adopted map[int]book.Stranger
	// stuck counts the rows whose own payments may have paid unseen.
	stuck    int
	stopping bool
	// resumed says that this sheet has been sealed since the stop that cancelled some row, and that its rows may still enter.
	resumed bool
	// asOf says which cancels IfCancelled answers.
	asOf asOf
	// addedSinceStop counts the rows in Cancelled that no earlier run from this book had.
	addedSinceStop int
	// unfinished names a payroll that this one repeats, and that still has rows to pay.
	unfinished string
	// compared is the time of the newest like payment in the key's history. uncompared says why there may be others.
	compared   chain.Time
	uncompared error
	// replaces says that another sheet may have rows on their way, so that this one must be sealed even with nothing to pay.
	replaces bool
	// waivedGap and stoppedAgain are as book.Rounds has them.
	waivedGap, stoppedAgain bool
	// short is nil if the balance covers the rows.
	short error
}

// Err returns the first reason why PayMany would refuse the payroll.
func (p *Preview) Err() error {
	payroll, rows, shown := p.payroll, len(p.entries), cmp.Or(p.payroll.Shown, p)
	open := slices.IndexFunc(p.missing, func(e *book.Entry) bool { return !e.HasPaid() })
	switch {
	case len(p.Clashing) > 0:
		return fmt.Errorf("%w: see the orders %v", ErrRowsClash, p.Clashing)
	case len(p.Duplicates) > 0 && !payroll.PayDuplicates:
		return fmt.Errorf("%w: %d of its %d orders, such as order %d", ErrDuplicates, len(p.Duplicates), rows, p.Duplicates[0])
	case p.waivedGap:
		return ErrRoundsWaived
	case p.stoppedAgain && p.Due+p.Open > 0 && payroll.IfCancelled != PayAnyway:
		return errStoppedAgain
	case p.stopping:
		return ErrStopping
	case open >= 0 || (len(p.Missing) > 0 && !payroll.Corrected): // A corrected amount would be paid on top of the first.
		e := &p.Missing[max(open, 0)]
		return fmt.Errorf("%w: %d to %s, with reference %d, which is %s (%d in all)", ErrPayrollChanged, e.Amount, e.To, e.Reference, e.State, len(p.Missing)+p.MissingElsewhere)
	case p.MissingElsewhere > 0 && !payroll.Corrected:
		return fmt.Errorf("%w: the ledger has paid %d more rows under its name", ErrPayrollChanged, p.MissingElsewhere)
	case p.Reused && payroll.IfRepeated != Skip:
		return fmt.Errorf("%w: %d of its %d orders were paid as %q, by an earlier run", ErrPayrollReused, p.PaidEarlier, rows, payroll.Name)
	case len(p.Repeated) > 0 && (payroll.IfRepeated != PayAnyway || !slices.Equal(shown.Places(), p.Places())):
		return fmt.Errorf("%d of its %d %w, %s", len(p.Repeated), rows, ErrPayrollRepeated, p.Elsewhere())
	case p.unfinished != "": // Whoever pays the same rows each month always says so, even with a slip in the name.
		return fmt.Errorf("%w: %q, which has %d of these %d orders", ErrUnfinished, p.unfinished, p.RepeatedIn[p.unfinished], rows)
	case len(p.ByHand) > 0:
		return fmt.Errorf("%w, as the order %q (%d in all)", ErrPaidByHand, p.ByHand[0], len(p.ByHand))
	case p.stuck > 0:
		return fmt.Errorf("%d of its %d orders were sent, and may have paid: %w", p.stuck, rows, ErrNeedsArchive)
	case p.Unseen && payroll.IfHeld != PayAnyway:
		return fmt.Errorf("for %d of its %d orders, %w", rows-p.PaidEarlier, rows, ErrHeldPruned)
	case len(p.Held) > 0 && (payroll.IfHeld != PayAnyway || shown.HeldUntil < p.HeldUntil) && len(p.adopted) == 0:
		return fmt.Errorf("for %d of its %d orders, %w: the book lacks equal payments of %s to %s", len(p.Held), rows, ErrHeld, book.Dated(p.HeldFrom), book.Dated(p.HeldUntil))
	case p.Skipped != nil && payroll.Accept != p.Token:
		return fmt.Errorf("for %d of its %d orders, %w; its token is %s", len(p.Skipped), rows, ErrSkipUnaccepted, p.Token)
	case len(p.Cancelled) > 0 && payroll.IfCancelled == "":
		return fmt.Errorf("for %d of its %d orders, %w", len(p.Cancelled), rows, ErrCancelled)
	case p.resumed && payroll.IfCancelled == Skip:
		return ErrResumed
	case p.addedSinceStop > 0 && payroll.IfCancelled == Skip:
		return fmt.Errorf("%w: %d of its %d orders", ErrPayrollStopped, p.addedSinceStop, rows)
	case p.uncompared != nil && p.Due+p.Open > 0:
		return p.uncompared
	}
	return p.short
}

func (p *Payroll) has(e *book.Entry) bool { return e.Of(p.Name, book.Seconds(p.Placed)) }

func (p *Preview) owedText() string {
	if p.Owed.Sign() == 0 {
		return ""
	}
	return fmt.Sprintf(" and the %d that open orders take first", p.Owed)
}

// Places describes each of RepeatedUnder.
func (p *Preview) Places() (places []string) {
	for _, name := range p.RepeatedUnder {
		if rows := p.RepeatedIn[name]; rows > 0 {
			places = append(places, fmt.Sprintf("%q (%d)", name, rows))
		} else {
			places = append(places, fmt.Sprintf("the order %q", name))
		}
	}
	return places
}

// Elsewhere lists the oldest and the newest few of Places.
func (p *Preview) Elsewhere() string {
	names := p.Places()
	if left := len(names) - namesShown; left > 0 {
		names = slices.Replace(names, 1, 1+left, fmt.Sprintf("%d more", left))
	}
	return strings.Join(names, ", then ")
}
