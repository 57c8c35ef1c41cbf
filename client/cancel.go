package client

import (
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
	var doubted []string
	err := w.shelf.Try(ctx, func(b *book.Book) error {
		for i, key := range keys {
			entries[i] = &book.Entry{Key: key, Placed: book.MadeDate(book.Plain(key))}
			if booked := bookedOrder(b, key); booked != nil && booked.Payroll != "" {
				entries[i] = booked
			} else if booked != nil {
				entries[i].Placed = booked.Placed
			} else if key = book.Plain(key); b.IsMistyped(key) {
				doubted = append(doubted, key)
			} else if entries[i].Placed == 0 {
				return fmt.Errorf("%w as %q, so nothing was cancelled", ErrNoOrder, key)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, key := range doubted {
		if err := w.checkTyping(ctx, Order{Key: key}, true); err != nil {
			return nil, fmt.Errorf("nothing was cancelled: %w", err)
		}
	}
	return w.void(ctx, entries)
}

// CancelOrder ends an order by its Key and Placed, whoever has signed for it or will. A void races its payments, and costs the fee if it wins.
// The outcome's State is Cancelled, or Paid or Dropped if a payment won. It is Cancelling if the call ended first, and the order may still pay.
// A cancelled order whose Key has paid with another date comes with ErrPaidOtherwise.
func (w *Wallet) CancelOrder(ctx context.Context, order Order) (Outcome, error) {
	if err := order.checkName(); err != nil {
		return Outcome{}, err
	} else if order.Key == "" || isBookKey(book.Plain(order.Key)) {
		return Outcome{}, fmt.Errorf("%w as %q", ErrNoOrder, order.Key)
	}
	var doubted bool
	if err := w.shelf.Use(ctx, func(b *book.Book) { doubted = isDoubted(b, order) }); err != nil {
		return Outcome{}, err
	} else if err := w.checkTyping(ctx, order, doubted); err != nil {
		return Outcome{}, err
	}
	outcomes, err := w.void(ctx, []*book.Entry{{Key: order.Key, Placed: order.date()}})
	if outcomes == nil {
		return Outcome{}, err
	}
	return outcomes[0], err
}

func (w *Wallet) void(ctx context.Context, entries []*book.Entry) ([]Outcome, error) {
	var orders []identity
	if err := w.shelf.Try(ctx, func(b *book.Book) (err error) {
		orders, err = beginVoids(b, entries)
		return err
	}); err != nil {
		return nil, err
	}
	return w.runErrands(ctx, entries, toCancel, Final, func(ctx context.Context, i int, e *errand) error {
		if e.entry = orders[i].leading(); e.entry.Payroll == "" {
			if err := e.identify(ctx, orders[i]); err != nil {
				return err
			}
			if err := e.finish(ctx); err != nil {
				return err
			}
			return e.noteAliasOfCancelled(ctx)
		} else if e.entry.State == Paid {
			return nil
		}
		return e.voidEveryNaming(ctx)
	})
}

// beginVoids notes some orders' cancels, under all their spellings. It notes none if any has other terms in the book.
func beginVoids(b *book.Book, entries []*book.Entry) (orders []identity, err error) {
	for _, asked := range entries {
		id := identityOf(b, asked)
		if err := id.leading().DiffersFrom(asked); err != nil {
			return nil, err
		}
		orders = append(orders, id)
	}
	for _, id := range orders {
		for i, e := range id {
			if e.IsGivenUpByNonce() {
				e = e.Reopened(e.Attempt)
			}
			if id[i] = e.ToBeCancelled(); e.HasTerms() && (e.Number != 0 || id.leading().State != Paid) {
				id[i] = b.Put(id[i])
			}
		}
	}
	return orders, nil
}

// finish is start, but lets the order lapse if a reset has undone its payer's account.
func (e *errand) finish(ctx context.Context) error {
	err := e.start(ctx)
	if e.glanced.Load() == nil && nodes.HasCode(err, api.CodeUnknownSender) {
		return e.lapseUnopened(ctx, err)
	}
	return err
}

// runErrands returns every order's outcome, and the first error.
func (w *Wallet) runErrands(ctx context.Context, entries []*book.Entry, aim aim, want Firmness, run func(context.Context, int, *errand) error) ([]Outcome, error) {
	outcomes := make([]Outcome, len(entries))
	var errands errgroup.Group
	errands.SetLimit(nodes.CallsAtOnce)
	ctx, release := context.WithCancel(ctx)
	defer release()
	present := sync.OnceValue(func() keeper.Present { return w.keeper.Present(ctx) })
	for i, entry := range entries {
		errands.Go(func() error {
			e := &errand{teller: &w.teller, aim: aim, want: want, entry: entry, present: present}
			err := run(ctx, i, e)
			outcomes[i] = e.outcome(time.Time{})
			return err
		})
	}
	return outcomes, errands.Wait()
}
