package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
)

// The ways in which a payroll may be a mistake, beside ErrHeld and ErrCancelled. Each is refused before anything is sent.
var (
	ErrPayrollChanged  = errors.New("the payroll has lost or changed an order that has paid, or may yet")
	ErrPayrollRepeated = errors.New("orders belong to another payroll")
	ErrDuplicates      = errors.New("the payroll has equal rows")
	ErrPayrollReused   = errors.New("the payroll's name was used before")
	// ErrNotAccepted means that an answer is about orders or payments which the payer may not have seen.
	// Check the Preview's Pairs and other candidates, and give its Token as Payroll.Accept.
	ErrNotAccepted = errors.New("the list of what has paid the rows, and what has not, needs accepting")
	// ErrHeldPruned is settled by an archive, or by a HeldSince that the nodes' history reaches.
	ErrHeldPruned = fmt.Errorf("%w, and older payments are pruned", ErrHeld)
	// ErrSkipSent means that an earlier run was told to pay what this one is told to skip. Cancel those orders first.
	ErrSkipSent = errors.New("some of the orders to skip have been sent, and may still pay")
	// ErrSkipUnpaid means that there is no payment to skip a row for. Pay or cancel the order that it repeats first.
	ErrSkipUnpaid = errors.New("some of the orders to skip are unpaid")
)

const namesShown = 12

// A Preview says what a payroll would do now. Its lists hold indexes into the payroll's orders.
type Preview struct {
	// Due counts the orders that would be signed, and Total and Fees are what they would cost.
	Due         int
	Total, Fees *big.Int
	Balance     uint64
	// Owed is what open orders will take from the balance first, be they this payroll's, this book's or another's.
	Owed *big.Int
	// PaidEarlier counts those that are proven paid or would be skipped as paid, and Open those that may have been sent.
	PaidEarlier, Open int
	// Duplicates need new orders, and are equal to another of the orders, if only by having no reference. UnpaidDuplicates adds those of earlier runs that have not paid.
	Duplicates, UnpaidDuplicates []int
	// Repeated are unpaid, but the book has their payee and amount elsewhere, with the same reference or with none on
	// one side. RepeatedIn counts those orders by payroll, and single ones under "". RepeatedUnder has the payrolls' names
	// and the single orders' keys, oldest first. A key that is also a payroll's name has "id:" before it.
	Repeated      []int
	RepeatedIn    map[string]int
	RepeatedUnder []string
	// Reused says that the payroll's paid orders may be those of the one before: see Payroll.Source.
	Reused bool
	// Held match payments that the book lacks: see ErrHeld. Those are dated from HeldFrom to HeldUntil, and may be
	// of several payrolls. Unseen says that no node shows some.
	Held                []int
	HeldFrom, HeldUntil chain.Time
	Unseen              bool
	// Pairs are the rows that Skip would take as paid. Every other candidate would count as another debt: those of
	// the payrolls in RepeatedIn, and Others, which are single orders and unknown payments.
	Pairs  []Pair
	Others []Candidate
	// Token stands for the rows, all their candidates and the pairs. It is empty if nothing needs accepting.
	Token string
	// Cancelled were cancelled in an earlier run.
	Cancelled []int
	// Missing are orders of an earlier run that have paid or may yet, and that the payroll no longer has.
	Missing []Entry

	payroll *Payroll
	// entries has the book's order for each of the payroll's, or nil if that is to be recorded.
	entries   []*Entry
	withdrawn []string
	// payrolls has the name of this payroll and of each in the book.
	payrolls map[string]bool
	// earlier has each row's order in an earlier run, or nil.
	earlier []*Entry
	// heldFor has the stranger of each row that is paired with one.
	heldFor map[int]*stranger
	// sentToSkip counts the rows to skip that an earlier run has sent.
	sentToSkip int
	// asksRepeated and asksHeld say that some orders, or some strangers, have not been called other debts.
	asksRepeated, asksHeld bool
	// unpaidToSkip is an unsigned order that a row to skip repeats.
	unpaidToSkip *Entry
	// unfinished names a payroll that this one repeats, and that still has rows to pay.
	unfinished string
	// unshown says why some payments are unseen.
	unshown string
	// unheard is nil unless a silent node may have a payment that the book lacks.
	unheard error
	// unknown is a name in RepeatedSince or OtherDebts that the book lacks.
	unknown string
}

// Preview signs nothing, records no order, and sends nothing.
func (w *Wallet) Preview(ctx context.Context, payroll Payroll) (preview *Preview, err error) {
	if err := w.checkPayroll(&payroll); err != nil {
		return nil, err
	}
	v, err := w.surveyAll(ctx)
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
	needed.Add(needed, p.Owed)
	switch {
	case len(p.Duplicates) > 0 && !payroll.PayDuplicates:
		return fmt.Errorf("%w: %d of its %d orders, such as order %d", ErrDuplicates, len(p.Duplicates), rows, p.Duplicates[0])
	case p.unknown != "":
		return fmt.Errorf("%w: it has no payroll or order %q", ErrNoOrder, p.unknown)
	case len(p.Missing) > 0: // A corrected amount would be paid on top of the first.
		e := &p.Missing[0]
		return fmt.Errorf("%w: %d to %s, with reference %d (%d in all)", ErrPayrollChanged, e.Amount, e.To, e.Reference, len(p.Missing))
	case p.Reused && payroll.IfRepeated != Skip:
		return fmt.Errorf("%w: %d of its %d orders were paid as %q, by an earlier run", ErrPayrollReused, p.PaidEarlier, rows, payroll.Name)
	case p.asksRepeated && payroll.IfRepeated == "":
		return fmt.Errorf("%d of its %d %w, %s", len(p.Repeated), rows, ErrPayrollRepeated, p.Elsewhere())
	case p.sentToSkip > 0:
		return fmt.Errorf("%w: %d of %q", ErrSkipSent, p.sentToSkip, payroll.Name)
	case p.unpaidToSkip != nil:
		return fmt.Errorf("%w, as with %q", ErrSkipUnpaid, cmp.Or(p.unpaidToSkip.Payroll, p.unpaidToSkip.Key))
	case p.unfinished != "" && payroll.IfRepeated == PayAnyway: // Whoever pays the same rows each month always says so, even with a slip in the name.
		return fmt.Errorf("%w: %q, which has %d of these %d orders", ErrUnfinished, p.unfinished, p.RepeatedIn[p.unfinished], rows)
	case len(p.Cancelled) > 0 && payroll.IfCancelled == "":
		return fmt.Errorf("for %d of its %d orders, %w", len(p.Cancelled), rows, ErrCancelled)
	case p.Unseen && p.HeldUntil != 0 && (p.Due > 0 || payroll.HeldSince != 0) && payroll.IfHeld != PayAnyway: // Those that nodes show may all be the next payroll's.
		return p.errHeld(ErrHeldPruned)
	case p.asksHeld && payroll.IfHeld == "":
		return p.errHeld(ErrHeld)
	case p.Unseen && p.Due > 0 && payroll.IfHeld != PayAnyway:
		return fmt.Errorf("for %d of its %d orders, %w: the book lacks some of the account's payments, and %s", p.Due, rows, ErrHeld, p.unshown)
	case p.Due > 0 && p.unheard != nil:
		return p.unheard
	case p.Due > 0 && needed.Cmp(new(big.Int).SetUint64(p.Balance)) > 0:
		return fmt.Errorf("the %d payments to be made need %d with their fees%s, but the wallet has %d, so none of them was sent", p.Due, needed, p.owedText(), p.Balance)
	case p.Token != "" && payroll.Accept != p.Token:
		return fmt.Errorf("%w: it takes %d rows as paid, and pays %d; its token is %s", ErrNotAccepted, len(p.Pairs), p.Due, p.Token)
	}
	return nil
}

func (p *Preview) owedText() string {
	if p.Owed.Sign() == 0 {
		return ""
	}
	return fmt.Sprintf(" and the %d that open orders take first", p.Owed)
}

func (p *Preview) errHeld(kind error) error {
	return fmt.Errorf("for %d of its %d orders, %w: the book lacks equal payments of %s to %s", len(p.Held), len(p.entries), kind, dated(p.HeldFrom), dated(p.HeldUntil))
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
func (p *Preview) Elsewhere() string { return strings.Join(abridged(p.Places()), ", then ") }

func abridged(names []string) []string {
	if left := len(names) - namesShown; left > 0 {
		return slices.Replace(names, 1, 1+left, fmt.Sprintf("%d more", left))
	}
	return names
}
