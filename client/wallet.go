package client

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
)

// A Wallet pays orders from one key. Any number of wallets may use a key at once, with one book, their own, or none.
// It is safe for concurrent use. Its key must be too, since a payroll is signed on all cores.
type Wallet struct {
	// Placing, if set, is told the key that Pay has made up for an order with none, before anything is signed.
	Placing func(key string)
	// Sending, if set, is told of each payment that Pay is about to send, before any node is.
	Sending func(*chain.Payment)
	teller
}

// Wallet returns a wallet whose book lasts only as long as its process. That is all that orders with a date need.
func (c *Client) Wallet(key chain.Signer) *Wallet {
	return c.walletWith(key, book.InMemory(key.Public(), c.ChainID()))
}

func (c *Client) walletWith(key chain.Signer, shelf *book.Shelf) *Wallet {
	k := keeper.New(c.nodes, c.trust, c.proveListed, c.finderFor(key.Public()), key.Public(), shelf)
	return &Wallet{teller: teller{client: c, payer: key.Public(), shelf: shelf, keeper: k, key: key}}
}

// OpenWallet returns a wallet that keeps its book in a folder, so that it lists open orders after a crash, and can pay those with
// no date after nodes have pruned its past. Wallets that share the folder share the book. It can serve many keys and chains.
func (c *Client) OpenWallet(key chain.Signer, dir string) (*Wallet, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the folder for the wallet's book: %w", err)
	}
	if err := c.trust.RememberIn(dir); err != nil {
		return nil, err
	}
	return c.walletWith(key, book.InFolder(key.Public(), c.ChainID(), dir)), nil
}

// Pay pays an order, and waits until its outcome is proven that firm. Check the outcome's status.
//
// After any error or crash, call it again with the same Key and Placed, from anywhere. That gives the first outcome, and never
// pays twice. An order with no key gets one, which is in the outcome even with an error. If that has no Payment, nothing was signed.
func (w *Wallet) Pay(ctx context.Context, order Order, want Firmness) (Outcome, error) {
	if err := want.check(); err != nil {
		return Outcome{}, err
	}
	outcome, err := w.place(ctx, order, &errand{teller: &w.teller, aim: toPay, want: want, sending: w.Sending})
	if err == nil && want == Final {
		w.bindFormerCancels(ctx)
	}
	return outcome, err
}

// Sign signs an order, and leaves it to the caller to send within chain.OrderLife. It first converts the key, and forwards an ID that is not plain.
// The same Order.Key gives the same payment, unless that has expired.
func (w *Wallet) Sign(ctx context.Context, order Order) (*chain.Payment, error) {
	outcome, err := w.place(ctx, order, &errand{teller: &w.teller, aim: toSign, want: Final})
	if err != nil {
		return nil, err
	} else if outcome.State == Cancelling {
		return nil, fmt.Errorf("the order %q is being cancelled", outcome.Key)
	} else if !w.client.trust.Signed(outcome.Payment) { // the book has rebuilt it from the ledger's record, which it can't enter beside
		return w.signed(*outcome.Payment), nil
	}
	return outcome.Payment, nil
}

func (w *Wallet) place(ctx context.Context, order Order, e *errand) (Outcome, error) {
	if err := order.check(); err != nil {
		return Outcome{}, err
	}
	if order.Key == "" {
		if err := w.glance(ctx); err != nil {
			return Outcome{}, err
		}
		if order.Key = book.NewKey(w.recently()); w.Placing != nil {
			w.Placing(order.Key)
		}
	}
	var id identity
	var doubted bool
	asked := order.entry()
	if err := w.shelf.LastUse(ctx, func(b *book.Book) { id, doubted = identityOf(b, asked), isDoubted(b, order) }); err != nil {
		return Outcome{Key: order.Key}, err
	}
	if e.entry = id.leading(); e.entry.Number == 0 && isBookKey(e.entry.Key) {
		return Outcome{}, fmt.Errorf("%w as %q, and only a wallet makes keys of that shape; choose another", ErrNoOrder, order.Key)
	} else if e.entry.Payroll != "" {
		return Outcome{}, fmt.Errorf("%q is a row of the payroll %q; run that again to pay it", order.Key, e.entry.Payroll)
	} else if err := e.entry.DiffersFrom(asked); err != nil {
		return Outcome{}, err
	}
	err := w.checkTyping(ctx, order, doubted)
	if e.ifHeld = order.IfHeld; err == nil {
		err = e.identify(ctx, id)
	}
	if err == nil && !e.entry.State.Closed() {
		err = cmp.Or(w.glance(ctx), w.awaitDate(ctx, asked.Placed))
	}
	began := w.client.nodes.Now()
	if err == nil && !e.entry.State.Closed() {
		err = e.run(ctx)
	}
	if reused := e.entry.DiffersFrom(asked); reused != nil {
		return Outcome{Key: order.Key}, reused
	} else if err == nil && e.entry.State == Cancelled {
		err = fmt.Errorf("%w: %q", ErrCancelled, order.Key)
	}
	return e.outcome(began), err
}

// Settle is Client.Settle, but it keeps the book. It signs nothing in the payment's place.
func (w *Wallet) Settle(ctx context.Context, p *chain.Payment, want Firmness) (Outcome, error) {
	if p.From != w.payer {
		return w.client.Settle(ctx, p, want)
	}
	var entry *book.Entry
	err := w.shelf.Use(ctx, func(b *book.Book) {
		if e := b.OpenOrder(p.OrderKey()); e != nil && book.Same(e.Payment, p) {
			if entry = e; e.State == Signed {
				entry = b.Put(e.InState(Sent))
			}
		}
	})
	if err != nil {
		return Outcome{}, err
	}
	outcome, err := w.client.Settle(ctx, p, want)
	if err == nil && !outcome.Receipt.Batch.IsZero() {
		err = w.keeper.Learn(ctx, outcome.forBook())
	}
	if entry != nil {
		err = cmp.Or(err, w.shelf.LastUse(ctx, func(b *book.Book) { outcome.Key, outcome.State = entry.Key, b.Latest(entry).Shown() }))
	}
	return outcome, err
}
