package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/client/internal/book"
)

// CancelPayroll ends all of a payroll's rows that have not paid, with one stop, which costs the fee. The book need not know the
// payroll, so check the name. placed is the payroll's own, and is zero only if that has none. It returns the outcomes
// of the rows that the book has, even with an error, and of all others that have paid: see CancelOrder.
//
// Another device may have been told to pay cancelled rows since an earlier stop entered, so each call needs a stop that becomes final while it runs.
func (w *Wallet) CancelPayroll(ctx context.Context, name string, placed time.Time) ([]Outcome, error) {
	if err := errors.Join(checkPayrollName(name, ""), checkDate(placed)); err != nil {
		return nil, err
	}
	return w.stopEverySpelling(ctx, name, book.Seconds(placed))
}

// stopEverySpelling first notes all the stops, if the book has the payroll, so that a cancel that is cut short stays pending.
func (w *Wallet) stopEverySpelling(ctx context.Context, given string, placed uint64) (outcomes []Outcome, err error) {
	var stops []*stopping
	begin := func(b *book.Book, names ...string) error {
		for _, name := range names {
			if slices.ContainsFunc(stops, func(s *stopping) bool { return s.name == name }) {
				continue
			} else if _, booked := b.Payrolls[name]; !booked && stops != nil && stops[0].booked {
				b.Write(book.Page{Payrolls: map[string]book.PayrollNote{name: {Placed: placed}}})
			}
			stops = append(stops, w.newStopping(name, placed))
			if err := stops[len(stops)-1].begin(b); err != nil {
				return err
			}
		}
		return nil
	}
	err = w.shelf.Try(ctx, func(b *book.Book) error { return begin(b, append(bookedNames(b, given), book.Plain(given), given)...) })
	for i := 0; err == nil && i < len(stops); i++ {
		var more []Outcome
		more, err = stops[i].run(ctx)
		if outcomes = append(more, outcomes...); err == nil && i == 0 {
			var all namings
			all, err = w.namings(ctx, given, placed, 0)
			for _, n := range all {
				if err == nil && n.began != 0 {
					err = w.shelf.Try(ctx, func(b *book.Book) error { return begin(b, n.name) })
				}
			}
		}
	}
	return outcomes, err
}
