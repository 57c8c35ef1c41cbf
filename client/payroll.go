package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/keys"
)

// MaxPayroll is the most orders in one payroll. All of them are held in memory.
const MaxPayroll = 250_000

// finishedSource takes the place of a payroll's Source in the book once a run has left nothing to do.
const finishedSource = "(finished)"

// A Payroll is a list of orders, each to be paid once however often it is run, and from wherever.
type Payroll struct {
	// Name says which runs are of one payroll, such as "2027-01". Placed is as an Order's.
	Name   string
	Placed time.Time
	// Orders have no keys or dates. They are known again by their payee, amount and reference, so a later run may add some or reorder them.
	Orders []Order
	// Corrected allows a run to leave out or change rows that have paid. A changed row is a new debt.
	Corrected bool
	// PayDuplicates pays each of several equal orders, which are otherwise refused. To pay only one, leave out
	// those in Preview.UnpaidDuplicates.
	PayDuplicates bool
	// Source is for a Name that nobody chose, such as a file's, and says where the orders came from. This may be
	// the next payroll if Source changes, if there are new orders, if a run has finished, or if an order was paid
	// over a day ago. IfRepeated must then be Skip.
	Source string
	// IfRepeated, IfHeld and IfCancelled answer the doubts that a Preview lists. Repeats is IfRepeated: PayAnyway.
	IfRepeated, IfHeld, IfCancelled Choice
	Repeats                         bool
	// Answering is the Preview that IfCancelled answers, if any. PayAnyway undoes only the cancels from before that, or else from before the call.
	Answering *Preview
	// Shown is the Preview that IfRepeated and IfHeld answer, if any. PayAnyway then covers only the like payments that it had.
	Shown *Preview
	// Besides has the keys or payment IDs of single orders that are like rows, but were for other debts. IfRepeated does not
	// answer for a new one, since a program that pays the same rows each month always sets it.
	Besides []string
	// HeldSince says that the key's nonce payments from before it were for other debts, such as last month's. IfHeld: Skip needs it.
	// HeldUntil, unless it is 0, says the same of those from it on.
	HeldSince, HeldUntil chain.Time
	// Accept is the Token of the Preview whose Skipped the caller has checked. IfHeld: Skip needs it too.
	Accept string
	// Sending, if set, is told of the outcomes so far before a run sends its first payments.
	// Any order that has not paid may pay from then on. An error from it ends the run.
	Sending func([]PayrollOutcome) error
	// Progress, if set, is told of each order's outcome as it becomes known, one call at a time.
	Progress func(order int, outcome PayrollOutcome)

	// given is Name as the caller spelled it, and formers are the spellings that an earlier release may have signed.
	given   string
	formers []string
}

// A PayrollOutcome is that of a row's latest payment. Payment is nil if none is known, and has no signature if another
// book signed it. Receipt.Status is empty unless the outcome is proven. A final one has no batch, since one proof covers all rows.
type PayrollOutcome struct{ Outcome }

func (o PayrollOutcome) owed() bool { return !o.Receipt.Status.Paid() && o.State != Cancelled }

// Preview signs nothing, records no order, and sends nothing.
func (w *Wallet) Preview(ctx context.Context, payroll Payroll) (preview *Preview, err error) {
	if err := payroll.check(); err != nil {
		return nil, err
	} else if err := w.dateChoice(ctx, &payroll); err != nil {
		return nil, err
	} else if err := w.respell(ctx, &payroll); err != nil {
		return nil, err
	}
	return w.survey(ctx, &payroll, previewing)
}

// PayMany pays each order once, and waits until every outcome is proven that firm. It pays nothing unless the payroll's Preview has no error.
// It first seals the sheet in the ledger, which costs a fee and a wait for finality, and twice that if the sheet has changed.
//
// Run it again after any error or crash. Once it has begun it returns the orders' outcomes, even with an error; check each status.
func (w *Wallet) PayMany(ctx context.Context, payroll Payroll, want Firmness) ([]PayrollOutcome, error) {
	if err := errors.Join(want.check(), payroll.check()); err != nil {
		return nil, err
	} else if err := w.dateChoice(ctx, &payroll); err != nil {
		return nil, err
	}
	if err := w.respell(ctx, &payroll); err != nil {
		return nil, err
	}
	plan, err := w.survey(ctx, &payroll, recording)
	if err == nil && plan.Err() == nil && plan.Converts {
		plan, err = w.survey(ctx, &payroll, converting)
	}
	if err != nil {
		return nil, err
	} else if err := plan.Err(); err != nil {
		return nil, err
	}
	run := newPayrun(&w.teller, plan.entries, toPay, want)
	run.seen = &plan.seen
	outcomes := func() []PayrollOutcome {
		all := make([]PayrollOutcome, len(run.rows))
		for i := range all {
			all[i].Outcome = run.outcome(i)
		}
		return all
	}
	if payroll.Sending != nil {
		run.sending = func() error { return payroll.Sending(outcomes()) }
	}
	if payroll.Progress != nil {
		run.finished = func(row int) { payroll.Progress(row, PayrollOutcome{run.outcome(row)}) }
	}
	err = cmp.Or(sealAndRun(ctx, run, plan), run.checkKeys())
	all := outcomes()
	if i := slices.IndexFunc(all, func(o PayrollOutcome) bool { return o.State == Unverified }); i >= 0 && err == nil {
		err = fmt.Errorf("the ledger has paid the key of order %d, but on what terms is not known: %w", i, ErrNeedsArchive)
	}
	if err == nil && payroll.Source != "" && !slices.ContainsFunc(all, PayrollOutcome.owed) {
		err = w.shelf.LastUse(ctx, func(b *book.Book) { noteSource(b, &payroll, finishedSource) })
	}
	if err == nil && want == Final {
		w.bindFormerCancels(ctx)
	}
	return all, err
}

func (p *Payroll) check() error {
	if len(p.Orders) > MaxPayroll {
		return fmt.Errorf("a payroll may have %d orders, not %d", MaxPayroll, len(p.Orders))
	}
	if p.Repeats {
		p.IfRepeated = cmp.Or(p.IfRepeated, PayAnyway)
	}
	return errors.Join(checkPayrollName(p.Name, p.Source), checkDate(p.Placed), checkRows(p.Orders), p.IfRepeated.check(), p.IfHeld.check(), p.IfCancelled.check())
}

func checkPayrollName(name, source string) error {
	switch {
	case book.Plain(name) == "":
		return errors.New("a payroll needs a name, by which a later run is known")
	case !utf8.ValidString(name) || !utf8.ValidString(source) || strings.Contains(name, "\x00"): // the book would save another name, and find no rows under this one
		return fmt.Errorf("the payroll's name %.40q or its source %.40q is not UTF-8 text", name, source)
	}
	return nil
}

func checkRows(orders []Order) error {
	for i, badPayee := range keys.CheckPayees(payeesOf(orders)) {
		if o := &orders[i]; o.Key != "" || !o.Placed.IsZero() {
			return fmt.Errorf("order %d has a key or a date, but a payroll gives its own", i)
		} else if err := o.checkGiven(badPayee); err != nil {
			return fmt.Errorf("order %d: %w", i, err)
		}
	}
	return nil
}
