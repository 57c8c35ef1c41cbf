package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// DefaultExpiry is how long a payment may take to enter a block, unless its order says otherwise.
const DefaultExpiry = 10 * time.Minute

// rereadEvery is how long a wallet goes by its own count of nonces, and so how long
// a payment that expired unnoticed can hold up those after it.
const rereadEvery = 30 * time.Second

// An Order is a payment to be signed.
type Order struct {
	To        chain.Key
	Amount    uint64
	Reference uint64
	// Expiry is at most an hour. The default is DefaultExpiry.
	Expiry time.Duration
	// Nonce is nil for the next free one. Of all payments with one nonce, at most one ever pays.
	Nonce *uint64
}

// A Wallet signs with one key and hands out its nonces. It is safe for concurrent
// use. Two wallets with one key lose no money, but their payments replace each other.
type Wallet struct {
	client *Client
	key    chain.Signer

	mu sync.Mutex
	// next is where the search for a free nonce starts.
	next uint64
	// taken holds the expiry of each signed payment that may not be final. A reset
	// lowers the chain's nonce for a while, and these keep the wallet from following it.
	taken  map[uint64]uint64
	readAt time.Time
}

// Wallet returns a wallet that pays through c.
func (c *Client) Wallet(key chain.Signer) *Wallet {
	return &Wallet{client: c, key: key, taken: map[uint64]uint64{}}
}

// Pay signs an order and settles it. If it fails after signing, it returns the
// payment in the outcome, and that may yet pay: see Client.Settle.
func (w *Wallet) Pay(ctx context.Context, order Order, want Firmness) (Outcome, error) {
	p, err := w.Sign(ctx, order)
	if err != nil {
		return Outcome{}, err
	}
	outcome, err := w.Settle(ctx, p, want)
	if err != nil {
		outcome = Outcome{Payment: p, Receipt: chain.Receipt{ID: p.ID(w.client.ChainID())}}
	}
	return outcome, err
}

// Sign takes a nonce and signs, but sends nothing. A program that must survive its
// own crash stores the payment first, and then calls Settle as often as it takes.
func (w *Wallet) Sign(ctx context.Context, order Order) (*chain.Payment, error) {
	expiry := cmp.Or(order.Expiry, DefaultExpiry)
	if expiry < time.Second || expiry > chain.MaxExpiry {
		return nil, fmt.Errorf("the expiry is %s; want 1s to %s", expiry, chain.MaxExpiry)
	}
	if order.To.Forgeable() {
		return nil, fmt.Errorf("anyone could spend what is paid to %s; is the payee's address missing?", order.To)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p := &chain.Payment{To: order.To, Amount: order.Amount, Reference: order.Reference}
	if order.Nonce != nil {
		p.Nonce = *order.Nonce
	} else {
		if err := w.reread(ctx); err != nil {
			return nil, fmt.Errorf("read the wallet's nonce: %w", err)
		}
		for w.taken[w.next] != 0 {
			w.next++
		}
		p.Nonce = w.next
	}
	p.Expires = uint64(time.Now().Add(expiry).Unix())
	p.Sign(w.client.ChainID(), w.key)
	w.taken[p.Nonce] = max(w.taken[p.Nonce], p.Expires)
	return p, nil
}

func (w *Wallet) reread(ctx context.Context) error {
	if time.Since(w.readAt) < rereadEvery {
		return nil
	}
	account, err := w.client.Account(ctx, w.key.Public())
	if err != nil {
		return err
	}
	w.next, w.readAt = account.Committed.Nonce, time.Now()
	maps.DeleteFunc(w.taken, func(nonce, expires uint64) bool {
		return nonce < account.Final.Nonce || expires < uint64(w.readAt.Unix())
	})
	return nil
}

// Settle is Client.Settle, but it also frees the nonce of a payment that turns out not to use it.
func (w *Wallet) Settle(ctx context.Context, p *chain.Payment, want Firmness) (Outcome, error) {
	outcome, err := w.client.Settle(ctx, p, want)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch reason := outcome.Receipt.Reason; {
	case reason == chain.ReasonReplaced || hasCode(err, api.CodeNonceUsed):
		w.readAt = time.Time{} // someone else signs with this key
	case reason == chain.ReasonExpired || errors.Is(err, errRefused):
		delete(w.taken, p.Nonce)
		w.readAt = time.Time{}
	}
	return outcome, err
}
