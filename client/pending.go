package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"harbor.example/kestrel/api"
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
func (w *Wallet) Has(ctx context.Context, key string) (bool, error) {
	state, err := w.StateOf(ctx, key)
	return state != "", err
}

// StateOf returns an order's state in the book, which is empty if the book lacks it.
func (w *Wallet) StateOf(ctx context.Context, key string) (state State, err error) {
	err = w.shelf.Use(ctx, func(b *book.Book) {
		if e := bookedOrder(b, key); e != nil {
			state = e.State
		}
	})
	return state, err
}

// Rows returns a payroll's orders in any state, oldest first. It reads only the book.
func (w *Wallet) Rows(ctx context.Context, payroll string) (rows []Entry, err error) {
	err = w.shelf.Use(ctx, func(b *book.Book) {
		payroll, _ = bookedPayroll(b, payroll)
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
	return w.refresh(ctx, func(*book.Entry) bool { return true })
}

func (w *Wallet) refresh(ctx context.Context, test func(*book.Entry) bool) error {
	open, err := w.openByPayroll(ctx, test)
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
		_, respelled, unread := w.partRespelled(ctx, entries)
		err = cmp.Or(err, failed, unread, w.forgetLapsed(ctx, respelled))
	}
	return err
}

func (w *Wallet) forgetLapsed(ctx context.Context, entries []*book.Entry) error {
	return w.shelf.LastUse(ctx, func(b *book.Book) {
		for _, e := range entries {
			if b.Latest(e).State == Lapsed {
				b.Write(book.Page{Withdrawn: []string{e.Key}})
			}
		}
	})
}

// Resume sees through every order that may have been sent, and every cancel. It returns their outcomes, even with an error.
// It signs no payment, so an order that lapses stays unpaid, and it converts no key. It ends with a Refresh.
func (w *Wallet) Resume(ctx context.Context, want Firmness) (outcomes []Outcome, err error) {
	if err := want.check(); err != nil {
		return nil, err
	}
	if idle, err := w.keeper.Holds(ctx, isIdle); err != nil || idle {
		return nil, err
	}
	err = w.resumeFormer(ctx)
	if account, unread := w.presentAccount(ctx); nodes.HasCode(unread, api.CodeUnknownSender) {
		return nil, w.Refresh(ctx)
	} else if unread != nil {
		return nil, cmp.Or(err, unread)
	} else if account.TakesOrders() {
		var unsettled error
		outcomes, unsettled = w.resumeOrders(ctx, want)
		return outcomes, cmp.Or(err, unsettled, w.refresh(ctx, func(e *book.Entry) bool { return !awaitsOrder(e) }))
	}
	if err := cmp.Or(err, w.Refresh(ctx)); err != nil {
		return nil, err
	}
	return nil, w.shelf.Try(ctx, func(b *book.Book) error {
		if b.EndFormerCancels(); b.OpenEntries(awaitsOrder) != nil {
			return errors.New("the key still pays by nonce, so some orders can end only once it converts; repeat them or their cancels")
		}
		return nil
	})
}

func isIdle(b *book.Book) bool {
	for _, note := range b.Payrolls {
		if note.Stop != nil {
			return false
		}
	}
	return b.OpenEntries(func(*book.Entry) bool { return true }) == nil
}

// presentAccount is a glance, unless an earlier one may have missed the key's conversion.
func (w *Wallet) presentAccount(ctx context.Context) (*chain.Account, error) {
	if err := w.glance(ctx); err != nil || w.glanced.Load().TakesOrders() {
		return w.glanced.Load(), err
	}
	account, err := w.client.Account(ctx, w.payer)
	return &account.Committed, err
}

func awaitsOrder(e *book.Entry) bool {
	return e.State == Cancelling || (e.State == Sent && e.Former == nil)
}

func (w *Wallet) resumeOrders(ctx context.Context, want Firmness) (outcomes []Outcome, err error) {
	open, err := w.openByPayroll(ctx, awaitsOrder)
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
			keep(w.stopEverySpelling(ctx, name, note.Placed))
		}
	}
	var alone []*book.Entry
	for name, entries := range open {
		entries, respelled, unread := w.partRespelled(ctx, entries)
		if keep(nil, unread); respelled != nil && name != "" {
			keep(w.stopPayroll(ctx, name, respelled[0].Placed))
		} else if respelled != nil {
			keep(w.voidEverySpelling(ctx, respelled))
		}
		isAlone := func(e *book.Entry) bool { return name == "" || e.State == Cancelling }
		alone = append(alone, slices.DeleteFunc(slices.Clone(entries), func(e *book.Entry) bool { return !isAlone(e) })...)
		open[name] = slices.DeleteFunc(entries, isAlone)
	}
	ended, failed := w.runErrands(ctx, alone, toResend, want)
	keep(ended, cmp.Or(failed, w.voidPlain(ctx, alone, ended)))
	for _, rows := range open {
		if len(rows) > 0 {
			run := newPayrun(&w.teller, rows, toResend, want)
			failed := run.run(ctx)
			keep(run.outcomes(), failed)
		}
	}
	return outcomes, err
}
