package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
		names := b.Names(payroll)
		for _, e := range b.Entries(func(e *book.Entry) bool { return e.In(payroll) || slices.Contains(names, e.Payroll) }) {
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
		if name == "" {
			_, failed := w.runErrands(ctx, entries, toRead, Final, w.refreshOrder)
			err = cmp.Or(err, failed)
		} else {
			err = cmp.Or(err, w.refreshRows(ctx, name, entries))
		}
	}
	return err
}

// follow is finish, and goes on under the plain spelling if it meets a forward.
func (e *errand) follow(ctx context.Context) error {
	former := e.entry
	if err := e.finish(ctx); err != nil || !e.entry.Forwarded() {
		return err
	}
	*e = errand{teller: e.teller, aim: toRead, want: Final, entry: former.Spelled(book.Plain(former.Key)), present: e.present}
	return e.finish(ctx)
}

func (w *Wallet) refreshOrder(ctx context.Context, _ int, e *errand) error {
	if err := e.follow(ctx); err != nil || e.entry.State != Lapsed || w.glanced.Load() == nil {
		return err
	} else if ended, err := w.endedElsewhere(ctx, e.entry); !ended {
		return err
	}
	return w.shelf.LastUse(ctx, func(b *book.Book) {
		if b.Latest(e.entry).State == Lapsed {
			b.Write(book.Page{Withdrawn: []string{e.entry.Key}})
		}
	})
}

func (w *Wallet) refreshRows(ctx context.Context, name string, rows []*book.Entry) error {
	if _, _, err := w.seeEveryName(ctx, name, rows[0].Placed); err != nil {
		return err
	}
	if err := newPayrun(&w.teller, rows, toRead, Final).run(ctx); err != nil {
		return err
	}
	return w.shelf.Try(ctx, func(b *book.Book) error {
		for _, row := range rows {
			e := b.Latest(row)
			if e.State == Lapsed && e.Payment != nil && e.Payment.Kind() == chain.KindNonce && !b.Dismissed && b.Alike(e.Terms()) != nil {
				return fmt.Errorf("%w: run the payroll %q again to see which rows", ErrHeld, name)
			}
		}
		return nil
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
	stopped := map[string]bool{}
	for name, note := range stops {
		if note.Stop != nil && !stopped[book.Plain(name)] {
			stopped[book.Plain(name)] = true
			keep(w.stopEverySpelling(ctx, name, note.Placed))
		}
	}
	maps.DeleteFunc(open, func(name string, _ []*book.Entry) bool { return stopped[book.Plain(name)] })
	var cancels []*book.Entry
	cancelled := map[string]bool{}
	for name, entries := range open {
		for _, e := range entries {
			if e.State == Cancelling && !cancelled[book.Plain(e.Key)] {
				cancels, cancelled[book.Plain(e.Key)] = append(cancels, e), true
			}
		}
		open[name] = slices.DeleteFunc(entries, func(e *book.Entry) bool { return cancelled[book.Plain(e.Key)] })
	}
	keep(w.void(ctx, cancels))
	keep(w.runErrands(ctx, open[""], toResend, want, w.resendOrder))
	for name, rows := range open {
		if name != "" && len(rows) > 0 {
			keep(w.resendRows(ctx, name, rows, want))
		}
	}
	return outcomes, err
}

func (w *Wallet) resendOrder(ctx context.Context, _ int, e *errand) error {
	var id identity
	if ended, err := w.endedElsewhere(ctx, e.entry); err != nil {
		return err
	} else if !ended {
		return e.follow(ctx)
	} else if err := w.shelf.Use(ctx, func(b *book.Book) { id = identityOf(b, e.entry) }); err != nil {
		return err
	} else if err := e.identify(ctx, id); err != nil {
		return err
	}
	return e.finish(ctx)
}

// resendRows leaves out those that are like a later single order. Only a run can ask whether that was the same debt.
func (w *Wallet) resendRows(ctx context.Context, name string, rows []*book.Entry, want Firmness) ([]Outcome, error) {
	singles := map[book.Terms][]*book.Entry{}
	if err := w.shelf.Use(ctx, func(b *book.Book) {
		for _, e := range b.Entries(func(e *book.Entry) bool { return e.Payroll == "" && !e.GivenUp() && e.Number > rows[0].Number }) {
			singles[e.Terms().Bare()] = append(singles[e.Terms().Bare()], e)
		}
	}); err != nil {
		return nil, err
	}
	var doubted []*book.Entry
	rows = slices.DeleteFunc(rows, func(row *book.Entry) bool {
		isLike := slices.ContainsFunc(singles[row.Terms().Bare()], func(e *book.Entry) bool { return e.Number > row.Number && row.Terms().Like(e.Reference) })
		if isLike {
			doubted = append(doubted, row)
		}
		return isLike
	})
	outcomes, err := w.resendUndoubted(ctx, name, rows, want)
	read := newPayrun(&w.teller, doubted, toRead, Final)
	if err = cmp.Or(err, read.run(ctx)); err == nil && slices.ContainsFunc(read.rows, func(r *row) bool { return r.entry.State == Sent }) {
		err = fmt.Errorf("%w, so it was not sent again; run the payroll %q again to see which, or cancel the row", ErrPaidByHand, name)
	}
	return append(outcomes, read.outcomes()...), err
}

func (w *Wallet) resendUndoubted(ctx context.Context, name string, rows []*book.Entry, want Firmness) ([]Outcome, error) {
	if len(rows) == 0 {
		return nil, nil
	}
	formers, seen, err := w.seeEveryName(ctx, name, rows[0].Placed)
	if err != nil {
		return nil, err
	} else if name != book.Plain(name) {
		return w.resendFormerRows(ctx, rows, seen, want)
	}
	run := newPayrun(&w.teller, rows, toResend, want)
	if err := w.shelf.Use(ctx, func(b *book.Book) { run.formers = b.Stopped(formers, rows[0].Placed) }); err != nil {
		return nil, err
	}
	err = run.run(ctx)
	return run.outcomes(), err
}

// resendFormerRows sends only the rows that the plain name has left to their former one.
func (w *Wallet) resendFormerRows(ctx context.Context, rows []*book.Entry, seen book.Sight, want Firmness) ([]Outcome, error) {
	name, plain, placed := rows[0].Payroll, book.Plain(rows[0].Payroll), rows[0].Placed
	var left []*book.Entry
	var isTakenOver bool
	if err := w.shelf.Use(ctx, func(b *book.Book) {
		isTakenOver = b.Rounds(plain, placed).Free() > 0
		if _, paid := b.Began(plain, placed); !paid { // or else the last release is running both spellings
			left = slices.DeleteFunc(slices.Clone(rows), func(e *book.Entry) bool { return b.Settled(e.Under(plain), seen).State.Closed() })
		}
	}); err != nil {
		return nil, err
	} else if isTakenOver { // the rows under the plain name have the outcomes
		return nil, w.stopFormer(ctx, rows, seen)
	}
	run := newPayrun(&w.teller, left, toResend, want)
	err := run.run(ctx)
	if err == nil && len(left) < len(rows) {
		err = fmt.Errorf("%d rows of the payroll %q were not sent, since another spelling of its name has outcomes; run it again", len(rows)-len(left), name)
	}
	return run.outcomes(), err
}

// stopFormer ends what the book still has on its way under a former name. A stop beyond the one that is needed would pass for a cancel.
func (w *Wallet) stopFormer(ctx context.Context, rows []*book.Entry, seen book.Sight) error {
	s, sent := w.newStopping(rows[0].Payroll, rows[0].Placed), false
	if err := w.shelf.Use(ctx, func(b *book.Book) {
		plain := b.Rounds(book.Plain(s.name), s.placed)
		seal, _ := plain.Seal(plain.Free() - 1)
		s.wasOpen, s.afterSeal = true, seal.Second+1
		s.stop = book.StopNote{Round: b.Rounds(s.name, s.placed).Open(), Since: max(seen.Second, s.afterSeal)}
		sent = slices.ContainsFunc(rows, func(e *book.Entry) bool {
			e = b.Settled(b.Latest(e), seen)
			return e.State.Live() && e.Round >= s.stop.Round // another process may have given the book a stop since the sight
		})
	}); err != nil {
		return err
	} else if !sent {
		return newPayrun(&w.teller, rows, toRead, Final).run(ctx)
	}
	_, err := s.run(ctx)
	return err
}
