package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// Cancel is CancelOrder for some of the book's orders at once, by their keys. It refuses them all if the book lacks one,
// since a slip in a key would leave the real order to pay. It returns their outcomes, even with an error.
func (w *Wallet) Cancel(ctx context.Context, keys ...string) ([]Outcome, error) {
	entries := make([]*book.Entry, len(keys))
	err := w.shelf.Try(ctx, func(b *book.Book) error {
		for i, key := range keys {
			if booked := bookedOrder(b, key); booked != nil {
				key = booked.Key
			} else if key = plain(key); book.IsMistyped(key) {
				return fmt.Errorf("nothing was cancelled: %w", mistyped(key))
			} else if book.MadeDate(key) == 0 {
				return fmt.Errorf("%w as %q, so nothing was cancelled", ErrNoOrder, key)
			}
			entries[i] = b.Latest(&book.Entry{Key: key, Placed: book.MadeDate(key)})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	outcomes, err := w.voidEverySpelling(ctx, entries)
	for i, o := range outcomes {
		// An earlier release on another device signs the spelling that it is given.
		if given, e := keys[i], entries[i]; o.State == Cancelled && e.Payroll == "" && given != e.Key && given != plain(given) {
			err = cmp.Or(err, w.voidAs(ctx, given, e.Placed, &outcomes[i]))
		}
	}
	return outcomes, err
}

// voidAs ends a cancelled order under one more spelling, whose outcome is then the order's.
func (w *Wallet) voidAs(ctx context.Context, key string, placed uint64, outcome *Outcome) error {
	outcomes, err := w.void(ctx, []*book.Entry{{Key: key, Placed: placed}})
	if outcomes != nil {
		*outcome = outcomes[0]
	}
	return err
}

func (w *Wallet) voidEverySpelling(ctx context.Context, entries []*book.Entry) ([]Outcome, error) {
	outcomes, err := w.void(ctx, entries)
	return outcomes, cmp.Or(err, w.voidPlain(ctx, entries, outcomes))
}

// voidPlain follows up the cancels of orders that an earlier release signed under another spelling than other devices now would.
func (w *Wallet) voidPlain(ctx context.Context, entries []*book.Entry, outcomes []Outcome) (err error) {
	for i, o := range outcomes {
		if o.State == Cancelled && o.Key != plain(o.Key) {
			err = cmp.Or(err, w.voidAs(ctx, plain(o.Key), entries[i].Placed, &outcomes[i]))
		}
	}
	return err
}

// followCancel voids what an earlier release signed under another spelling, if the plain one is cancelled. It has an entry even with an error.
func (w *Wallet) followCancel(ctx context.Context, e *book.Entry) (*book.Entry, error) {
	if e.Key == plain(e.Key) || !e.State.Live() {
		return e, nil
	} else if state, err := w.lookUpPlain(ctx, e); err != nil || state != Cancelled {
		return e, err
	}
	_, err := w.void(ctx, []*book.Entry{e})
	unread := w.shelf.LastUse(ctx, func(b *book.Book) { e = b.Latest(e) })
	return e, cmp.Or(err, unread)
}

// CancelOrder ends an order by its Key and Placed, whoever has signed for it or will. A void races its payments, and costs the fee if it wins.
// The outcome's State is Cancelled, or Paid or Dropped if a payment won. It is Cancelling if the call ended first, and the order may still pay.
func (w *Wallet) CancelOrder(ctx context.Context, order Order) (Outcome, error) {
	if err := order.checkName(); err != nil {
		return Outcome{}, err
	} else if order.Key == "" || bookKeys.MatchString(plain(order.Key)) {
		return Outcome{}, fmt.Errorf("%w as %q", ErrNoOrder, order.Key)
	}
	key, err := w.spell(ctx, Order{Key: order.Key, Placed: order.Placed, IfHeld: PayAnyway})
	if err != nil {
		return Outcome{}, err
	}
	// A payment may be on its way under the plain spelling, or from an earlier release under the given one.
	var outcomes []Outcome
	for _, key := range distinct(key, plain(key), order.Key) {
		if outcomes, err = w.void(ctx, []*book.Entry{{Key: key, Placed: order.date()}}); outcomes == nil {
			return Outcome{}, err
		} else if err != nil || outcomes[0].State != Cancelled {
			break
		}
	}
	return outcomes[0], err
}

func (w *Wallet) void(ctx context.Context, entries []*book.Entry) ([]Outcome, error) {
	if err := w.shelf.Try(ctx, func(b *book.Book) error { return beginVoids(b, entries) }); err != nil {
		return nil, err
	}
	return w.runErrands(ctx, entries, toCancel, Final)
}

// beginVoids puts the book's copies in the entries' places. It changes none if any has other terms there.
func beginVoids(b *book.Book, entries []*book.Entry) error {
	for _, asked := range entries {
		if err := b.Latest(asked).DiffersFrom(asked); err != nil {
			return err
		}
	}
	for i, asked := range entries {
		e := b.Latest(asked)
		if e.IsCancelledByNonce() {
			e = e.Reopened(e.Attempt)
		}
		entries[i] = e.ToBeCancelled()
		if e.HasTerms() {
			entries[i] = b.Put(entries[i])
		}
	}
	return nil
}

// runErrands returns every order's outcome, and the first error.
func (w *Wallet) runErrands(ctx context.Context, entries []*book.Entry, aim aim, want Firmness) ([]Outcome, error) {
	outcomes := make([]Outcome, len(entries))
	var errands errgroup.Group
	errands.SetLimit(nodes.CallsAtOnce)
	ctx, release := context.WithCancel(ctx)
	defer release()
	present := sync.OnceValue(func() keeper.Present { return w.keeper.Present(ctx) })
	for i, entry := range entries {
		errands.Go(func() (err error) {
			e := &errand{teller: &w.teller, aim: aim, want: want, entry: entry, present: present}
			if entry.Payroll != "" && entry.State != Paid && (aim == toCancel || (aim != toRead && entry.State == Cancelling)) {
				e.aim = toCancel
				err = e.voidRow(ctx, present())
			} else if !entry.State.Closed() {
				if err = cmp.Or(w.glance(ctx), w.awaitDate(ctx, entry.Placed)); err == nil {
					err = e.run(ctx)
				} else if nodes.HasCode(err, api.CodeUnknownSender) {
					err = e.lapseUnopened(ctx, err)
				}
			}
			outcomes[i] = e.outcome(time.Time{})
			return err
		})
	}
	return outcomes, errands.Wait()
}
