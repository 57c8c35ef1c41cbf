package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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
func (w *Wallet) stopEverySpelling(ctx context.Context, given string, placed uint64) ([]Outcome, error) {
	var stops []*stopping
	begin := func(b *book.Book) error {
		b.NotePlainName(given)
		formers := formerNames(b, given, placed)
		unfinished := slices.DeleteFunc(slices.Clone(formers), func(name string) bool {
			return b.Payrolls[name].Stop == nil && b.OpenEntries(func(e *book.Entry) bool { return e.In(name) }) == nil
		})
		for _, name := range slices.Concat([]string{book.Plain(given)}, unfinished, b.Unstopped(formers, given, placed)) {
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
	if err := w.shelf.Try(ctx, begin); err != nil {
		return nil, err
	}
	rows, err := stopTogether(ctx, stops)
	if err != nil {
		return w.outcomesOf(rows), err
	}
	formers, seen, err := w.seeEveryName(ctx, given, placed)
	if err != nil || len(formers) == 0 {
		return w.outcomesOf(rows), err
	}
	stopped := len(stops)
	err = w.shelf.Try(ctx, func(b *book.Book) error {
		for _, name := range formers {
			paid := b.Entries(func(e *book.Entry) bool { return e.In(name) && e.State == Paid })
			rows = slices.Concat(rows, paid, b.PaidBesides(name, placed, paid, seen))
		}
		return begin(b)
	})
	if err != nil {
		return w.outcomesOf(rows), err
	}
	more, err := stopTogether(ctx, stops[stopped:])
	return w.outcomesOf(append(rows, more...)), err
}

// stopTogether waits with none, since all are racing rows.
func stopTogether(ctx context.Context, stops []*stopping) ([]*book.Entry, error) {
	rows := make([][]*book.Entry, len(stops))
	var all errgroup.Group
	for i, s := range stops {
		all.Go(func() (err error) {
			rows[i], err = s.run(ctx)
			return err
		})
	}
	err := all.Wait()
	return slices.Concat(rows...), err
}

// outcomesOf gives one outcome for a row's entries under all spellings, with the key that the book knows.
func (w *Wallet) outcomesOf(entries []*book.Entry) []Outcome {
	var rows []identity
	places := make(map[string]int, len(entries))
	for _, e := range entries {
		key := e.PlainKey()
		if _, known := places[key]; !known {
			places[key], rows = len(rows), append(rows, nil)
		}
		rows[places[key]] = append(rows[places[key]], e)
	}
	outcomes := make([]Outcome, len(rows))
	for i, row := range rows {
		outcomes[i] = outcomeOf(row.leading(), w.client.ChainID(), nil)
		if booked := slices.IndexFunc(row, func(e *book.Entry) bool { return e.Number != 0 }); booked >= 0 {
			outcomes[i].Key = row[booked].Key
		}
	}
	return outcomes
}
