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
	return w.voidEverySpelling(ctx, entries)
}

func (w *Wallet) voidEverySpelling(ctx context.Context, entries []*book.Entry) ([]Outcome, error) {
	outcomes, err := w.void(ctx, entries)
	return outcomes, cmp.Or(err, w.voidPlain(ctx, entries, outcomes))
}

// voidPlain follows up the cancels of orders that an earlier release signed under another spelling than other devices now would.
func (w *Wallet) voidPlain(ctx context.Context, entries []*book.Entry, outcomes []Outcome) (err error) {
	for i, o := range outcomes {
		if o.State == Cancelled && o.Key != plain(o.Key) {
			more, failed := w.void(ctx, []*book.Entry{{Key: plain(o.Key), Placed: entries[i].Placed}})
			copy(outcomes[i:], more)
			err = cmp.Or(err, failed)
		}
	}
	return err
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
