package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sharedlog"
)

// A Wallet signs with one key, and keeps a book of its orders. It is safe for concurrent use.
type Wallet struct {
	// Sending, if set, is told of each payment that Pay is about to send, before any node is.
	Sending func(*chain.Payment)
	// Waiting, if set, is told once of an order that holds a call up until the payer acts or it expires. The call goes on.
	Waiting func(why error)

	client *Client
	key    chain.Signer
	// dir is empty if the wallet keeps nothing on disk.
	dir     string
	shelf   *shelf
	surveys surveys
	// unblocking covers blockedSince, which says when each Signed order was first found in the way.
	unblocking   sync.Mutex
	blockedSince map[string]time.Time
	// leftStuck is when a call began a wait that its deadline cut short, before it could look for what was in the way.
	leftStuck atomic.Pointer[time.Time]
	// attended has the keys of the orders that a call is seeing through, and has recalled if it must.
	attended sync.Map
	// finalNonce is the account's, as last read.
	finalNonce atomic.Uint64
}

// Wallet returns a wallet whose book lasts only as long as its process: see OpenWallet.
func (c *Client) Wallet(key chain.Signer) *Wallet {
	return &Wallet{client: c, key: key, shelf: newShelf(), surveys: surveys{turn: make(chan struct{}, 1)}}
}

// OpenWallet returns a wallet that keeps its book in a folder. Wallets that share the folder
// share the book, whatever their processes. It can serve many keys and chains.
func (c *Client) OpenWallet(key chain.Signer, dir string) (*Wallet, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the folder for the wallet's book: %w", err)
	}
	w := c.Wallet(key)
	w.dir = dir
	w.shelf.open = func() bookFile { return sharedlog.New[page](w.path("book")) }
	w.shelf.first, w.shelf.shutOut = w.readReleased, w.shutOutReleased
	return w, nil
}

func (w *Wallet) attends(e *Entry) bool {
	_, found := w.attended.Load(e.Key)
	return found
}

// path names a file that belongs to this key on this chain.
func (w *Wallet) path(name string) string {
	return filepath.Join(w.dir, fmt.Sprintf("%.16s-%.16s.%s", w.key.Public().String(), w.client.ChainID().String(), name))
}

// Pay pays an order, and waits until its outcome is proven that firm. Check the outcome's status.
//
// After any error or crash, call it again with the same Order.Key, which never pays twice. An order with no key
// gets one, which is in the outcome even with an error. If that outcome has no Payment, nothing was signed.
func (w *Wallet) Pay(ctx context.Context, order Order, want Firmness) (Outcome, error) {
	if err := errors.Join(want.check(), order.check()); err != nil {
		return Outcome{}, err
	}
	e := &errand{Wallet: w, want: want, signs: true, compares: order.Key != "", sending: w.tell}
	if order.Nonce != nil {
		if outcome, err := w.repeat(ctx, &order, want); err != nil || outcome.Payment != nil {
			return outcome, err
		}
	}
	t, err := w.enter(ctx, order)
	if err != nil {
		return Outcome{}, err
	}
	return e.conclude(ctx, t, e.run(ctx, []*task{t}))
}

func (w *Wallet) tell(tasks []*task) error {
	if w.Sending != nil {
		w.Sending(tasks[0].entry.Payment)
	}
	return nil
}

func (w *Wallet) enter(ctx context.Context, order Order) (*task, error) {
	t := &task{order: order}
	err := w.shelf.use(ctx, func(b *book) { t.entry, t.err = b.enter(&order) })
	return t, cmp.Or(err, t.err)
}

// repeat settles an earlier try of an order that names its nonce. It returns no payment if there is none, or it expired.
func (w *Wallet) repeat(ctx context.Context, order *Order, want Firmness) (Outcome, error) {
	var earlier *chain.Payment
	err := w.shelf.use(ctx, func(b *book) {
		for _, e := range b.holders(*order.Nonce) {
			if e.terms() == order.terms() && e.State != Cancelling {
				earlier = e.Payment
			}
		}
	})
	if err != nil {
		return Outcome{}, err
	}
	if earlier == nil {
		earlier = w.client.earlierTry(ctx, w.key.Public(), *order.Nonce, order.terms())
	}
	if earlier == nil {
		return Outcome{}, nil
	}
	outcome, err := w.Settle(ctx, earlier, want)
	if err == nil && outcome.Receipt.Batch.IsZero() {
		return Outcome{}, nil
	}
	return outcome, err
}

// conclude returns the result of a call about one order.
func (e *errand) conclude(ctx context.Context, t *task, err error) (Outcome, error) {
	err = cmp.Or(err, t.err)
	if err == nil && t.entry.State == Cancelled && e.signs {
		err = fmt.Errorf("%w: %q", ErrCancelled, t.entry.Key)
	}
	// A caller with no key will make a new order, so this one must not wait in the book as if it were owed.
	if t.entry.keyless() && !e.compares && t.entry.State.unsigned() {
		closed := t.entry
		unsaved := e.lastUse(ctx, func(b *book) {
			if entry := b.orders[closed.Key]; entry != nil && entry.State.unsigned() {
				closed = b.move(entry, moveCancel, nil, nil)
			}
		})
		if unsaved == nil { // or else the order stays unsigned, which is safe
			t.entry = closed
		}
	}
	outcome := t.outcome(e.client.ChainID())
	if p := t.entry.Payment; err == nil && t.entry.Chosen && outcome.Receipt.Batch.IsZero() {
		if earlier := e.client.earlierTry(ctx, p.From, p.Nonce, termsOf(p)); earlier != nil {
			return e.client.Settle(ctx, earlier, e.want)
		}
	}
	return outcome, err
}

// Sign signs an order, but sends nothing. The same Order.Key gives the same payment, unless that has lapsed.
// Settle it soon: once it has held up a later payment for ten seconds, the wallet voids its nonce.
func (w *Wallet) Sign(ctx context.Context, order Order) (*chain.Payment, error) {
	if err := order.check(); err != nil {
		return nil, err
	}
	t, err := w.enter(ctx, order)
	if err != nil {
		return nil, err
	}
	e := &errand{Wallet: w, signs: true, compares: order.Key != "", active: []*task{t}}
	for err == nil && t.err == nil && t.entry.State.unsigned() {
		e.view = nil
		err = e.sign(ctx, moveSign)
	}
	if t.entry.State == Cancelling {
		t.err = fmt.Errorf("the order %q is being cancelled", t.entry.Key)
	}
	if err == nil && t.err == nil && t.entry.State != Cancelled {
		return t.entry.Payment, nil
	}
	_, err = e.conclude(ctx, t, err)
	return nil, err
}

// Settle is Client.Settle, but it keeps the book, and sends what the payment waits for. It signs nothing in its place.
func (w *Wallet) Settle(ctx context.Context, p *chain.Payment, want Firmness) (Outcome, error) {
	if p.From != w.key.Public() || !w.client.signed(p) {
		return w.client.Settle(ctx, p, want)
	}
	if err := want.check(); err != nil {
		return Outcome{}, err
	}
	t, now := new(task), chain.TimeOf(w.client.now())
	err := w.shelf.use(ctx, func(b *book) {
		holders := b.holders(p.Nonce)
		if i := slices.IndexFunc(holders, func(e *Entry) bool { return same(e.Payment, p) }); i >= 0 {
			t.entry = holders[i]
		} else if p.Nonce >= b.Floor && p.Expiry() > b.gaps[p.Nonce].Expired {
			t.entry = b.recordForeign(stranger{Payment: *p, Time: now})
		}
	})
	if err != nil {
		return Outcome{}, err
	}
	if t.entry == nil {
		return w.client.Settle(ctx, p, want)
	}
	e := &errand{Wallet: w, want: want}
	outcome, err := e.conclude(ctx, t, e.run(ctx, []*task{t}))
	if !same(t.entry.Payment, p) { // another call has signed for the order again
		return w.client.Settle(ctx, p, want)
	}
	return outcome, err
}
