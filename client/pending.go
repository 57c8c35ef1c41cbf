package client

import (
	"cmp"
	"context"
	"fmt"

	"harbor.example/kestrel/chain"
)

// Pending returns the orders that are not closed, oldest first. It reads only the book: see Refresh.
func (w *Wallet) Pending(ctx context.Context) (pending []Entry, err error) {
	err = w.shelf.use(ctx, func(b *book) {
		for _, e := range b.entries(func(e *Entry) bool { return !e.State.Closed() }) {
			shown := *e
			shown.NonceUsed = e.State.live() && e.Payment.Nonce < max(b.Floor, w.finalNonce.Load())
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
	err = w.shelf.use(ctx, func(b *book) { has = b.orders[key] != nil })
	return has, err
}

// Rows returns a payroll's orders in any state, oldest first. It reads only the book.
func (w *Wallet) Rows(ctx context.Context, payroll string) (rows []Entry, err error) {
	err = w.shelf.use(ctx, func(b *book) {
		for _, e := range b.entries(func(e *Entry) bool { return payroll != "" && e.In(payroll) }) {
			rows = append(rows, *e)
		}
	})
	return rows, err
}

// Refresh closes the orders whose fate the chain has anchored. It signs nothing, and sends nothing.
func (w *Wallet) Refresh(ctx context.Context) error {
	v, err := w.survey(ctx, false)
	return cmp.Or(err, v.unproven)
}

// Resume sees through every order that may have been sent, and returns their outcomes, even with an error.
// It signs for no order, so one that lapses stays unpaid.
func (w *Wallet) Resume(ctx context.Context, want Firmness) ([]Outcome, error) {
	if err := want.check(); err != nil {
		return nil, err
	}
	var tasks []*task
	err := w.shelf.use(ctx, func(b *book) {
		for _, e := range b.liveEntries() {
			if e.State != Signed {
				tasks = append(tasks, &task{entry: e})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return (&errand{Wallet: w, want: want}).seeThrough(ctx, tasks)
}

// Cancel closes orders without paying them, if it still can. One that was never signed is just closed. For one that may
// have been sent, a payment of 0 to the wallet itself races for its nonce, and costs the fee if it wins.
// It sends no other order, so it waits behind an earlier one that is in no block. Cancel both in one call to stop both.
//
// It returns the orders' outcomes, even with an error. State is Cancelled, or Paid if the payment won.
// It is Cancelling if the call ended first: the wallet won't send that payment again, but it may still pay.
func (w *Wallet) Cancel(ctx context.Context, keys ...string) ([]Outcome, error) {
	var tasks []*task
	var unknown error
	err := w.shelf.use(ctx, func(b *book) {
		for _, key := range keys {
			if b.orders[key] == nil {
				unknown = fmt.Errorf("%w as %q, so nothing was cancelled", ErrNoOrder, key)
				return
			}
		}
		for _, key := range keys {
			tasks = append(tasks, &task{entry: b.cancel(b.orders[key])})
		}
	})
	if err := cmp.Or(err, unknown); err != nil {
		return nil, err
	}
	return (&errand{Wallet: w, want: Final, onlyVoids: true}).seeThrough(ctx, tasks)
}

func (e *errand) seeThrough(ctx context.Context, tasks []*task) (outcomes []Outcome, err error) {
	err = e.run(ctx, tasks)
	for _, t := range tasks {
		outcomes, err = append(outcomes, t.outcome(e.client.ChainID())), cmp.Or(err, t.err)
	}
	return outcomes, err
}
