package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// Pending returns the orders that are not closed, oldest first. It reads only the book: see Refresh.
func (w *Wallet) Pending(ctx context.Context) (pending []Entry, err error) {
	err = w.shelf.Use(ctx, func(b *book.Book) {
		for _, e := range b.OpenEntries(func(*book.Entry) bool { return true }) {
			shown := entryOf(e)
			if e.Certified != nil && e.Certified.Fork < b.Fork {
				shown.Receipt = &chain.Receipt{ID: e.Receipt.ID, Status: chain.StatusReverted}
			}
			pending = append(pending, shown)
		}
	})
	return pending, err
}

// Has reports whether the book has an order with a key, in any state.
func (w *Wallet) Has(ctx context.Context, key string) (has bool, err error) {
	err = w.shelf.Use(ctx, func(b *book.Book) { has = b.Order(key) != nil })
	return has, err
}

// Rows returns a payroll's orders in any state, oldest first. It reads only the book.
func (w *Wallet) Rows(ctx context.Context, payroll string) (rows []Entry, err error) {
	err = w.shelf.Use(ctx, func(b *book.Book) {
		for _, e := range b.Entries(func(e *book.Entry) bool { return e.In(payroll) }) {
			rows = append(rows, entryOf(e))
		}
	})
	return rows, err
}

// openByPayroll returns the open orders that pass a test, with the single ones under "".
func (w *Wallet) openByPayroll(ctx context.Context, test func(*book.Entry) bool) (open map[string][]*book.Entry, err error) {
	if err := w.keeper.PassCheckpoint(ctx); err != nil {
		return nil, err
	}
	open = map[string][]*book.Entry{}
	return open, w.shelf.Use(ctx, func(b *book.Book) {
		for _, e := range b.OpenEntries(test) {
			open[e.Payroll] = append(open[e.Payroll], e)
		}
	})
}

// Refresh closes the orders whose fate the chain has anchored. It signs nothing, and sends nothing.
func (w *Wallet) Refresh(ctx context.Context) error {
	open, err := w.openByPayroll(ctx, func(e *book.Entry) bool { return e.State != Lapsed || e.Payroll != "" })
	if err != nil {
		return err
	}
	for name, entries := range open {
		var failed error
		if name == "" {
			_, failed = w.runErrands(ctx, entries, toRead, Final)
		} else {
			failed = newPayrun(&w.teller, entries, toRead, Final).run(ctx)
		}
		err = cmp.Or(err, failed)
	}
	return err
}

// Resume sees through every order that may have been sent, and every cancel. It returns their outcomes, even with an error.
// It signs no payment, so an order that lapses stays unpaid.
func (w *Wallet) Resume(ctx context.Context, want Firmness) (outcomes []Outcome, err error) {
	if err := want.check(); err != nil {
		return nil, err
	}
	unsettled := w.resumeFormer(ctx)
	open, err := w.openByPayroll(ctx, func(e *book.Entry) bool {
		return e.State == Cancelling || (e.State == Sent && e.Former == nil)
	})
	if err != nil {
		return nil, err
	}
	var stops map[string]book.PayrollNote
	if err := w.shelf.Use(ctx, func(b *book.Book) { stops = maps.Clone(b.Payrolls) }); err != nil {
		return nil, err
	}
	keep := func(more []Outcome, failed error) { outcomes, err = append(outcomes, more...), cmp.Or(err, failed) }
	for name, note := range stops {
		if note.Stop != nil {
			delete(open, name)
			keep(w.stopPayroll(ctx, name, note.Placed))
		}
	}
	var alone []*book.Entry
	for name, entries := range open {
		isAlone := func(e *book.Entry) bool { return name == "" || e.State == Cancelling }
		alone = append(alone, slices.DeleteFunc(slices.Clone(entries), func(e *book.Entry) bool { return !isAlone(e) })...)
		open[name] = slices.DeleteFunc(entries, isAlone)
	}
	keep(w.runErrands(ctx, alone, toResend, want))
	for _, rows := range open {
		if len(rows) > 0 {
			run := newPayrun(&w.teller, rows, toResend, want)
			failed := run.run(ctx)
			keep(run.outcomes(), failed)
		}
	}
	return outcomes, cmp.Or(err, unsettled)
}

// resumeFormer sends again the nonce payments that a released wallet left open. It converts no key.
func (w *Wallet) resumeFormer(ctx context.Context) error {
	sent := func(e *book.Entry) bool { return e.Former != nil && e.State == Sent }
	if open, err := w.openByPayroll(ctx, sent); err != nil || len(open) == 0 {
		return err
	}
	unseen := w.Refresh(ctx)
	open, err := w.openByPayroll(ctx, func(e *book.Entry) bool { return e.Former != nil && e.State != Signed })
	entries := slices.Concat(slices.Collect(maps.Values(open))...)
	if err != nil || unseen != nil || slices.ContainsFunc(entries, func(e *book.Entry) bool { return !sent(e) }) {
		return cmp.Or(err, unseen) // a cancel goes first, and its conversion ends them all
	}
	slices.SortFunc(entries, func(a, b *book.Entry) int { return cmp.Compare(a.Former.Nonce, b.Former.Nonce) })
	var settling errgroup.Group
	settling.SetLimit(nodes.CallsAtOnce)
	for _, e := range entries {
		settling.Go(func() error {
			outcome, err := w.Settle(ctx, e.Former, Final)
			if err != nil || !outcome.Receipt.Batch.IsZero() {
				return nodes.Plain(err)
			}
			return w.shelf.LastUse(ctx, func(b *book.Book) {
				if e := b.Latest(e); e.Former != nil {
					b.Put(e.Lapsed())
				}
			})
		})
	}
	return settling.Wait()
}
