package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sharedlog"
	"harbor.example/kestrel/keys"
)

// DefaultExpiry is the least time that a payment gets to enter a block, unless its order says otherwise.
const DefaultExpiry = 10 * time.Minute

// defaultExpiry is drawn at random, since nothing else can differ between the equal orders of two wallets
// that share a key but no record. If they signed the very same payment, each would take it for its own.
func defaultExpiry() time.Duration { return DefaultExpiry + rand.N(DefaultExpiry) }

// An Order is a payment to be signed.
type Order struct {
	To        chain.Key
	Amount    uint64
	Reference uint64
	// Expiry is at most an hour. The default is between DefaultExpiry and twice that.
	Expiry time.Duration
	// Nonce is nil for the next free one. Of all payments with one nonce, at most one ever pays, so
	// an order with a nonce can be repeated: if an earlier try used the nonce, the outcome is that try's.
	Nonce *uint64
}

func (o *Order) check() error {
	if expiry := cmp.Or(o.Expiry, DefaultExpiry); expiry < time.Second || expiry > chain.MaxExpiry {
		return fmt.Errorf("the expiry is %s; want 1s to %s", expiry, chain.MaxExpiry)
	}
	if o.To.Forgeable() {
		return fmt.Errorf("anyone could spend what is paid to %s; is the payee's address missing?", o.To)
	}
	return keys.CheckPayee(o.To)
}

// terms are what two tries of one order have in common.
type terms struct {
	to                chain.Key
	amount, reference uint64
}

func termsOf(p *chain.Payment) terms { return terms{p.To, p.Amount, p.Reference} }

// A Wallet signs with one key and hands out its nonces. It is safe for concurrent use.
type Wallet struct {
	// Sending, if set, is told of each payment that Pay has signed, before any node is.
	Sending func(*chain.Payment)

	client *Client
	key    chain.Signer
	// reading lets concurrent calls share one reread.
	reading chan struct{}
	// dir is empty if the wallet keeps nothing on disk.
	dir    string
	record *record
	// committed is the chain's nonce as of readAt. The record's lock covers both.
	committed uint64
	readAt    time.Time
}

// Wallet returns a wallet that remembers what it has signed only as long as its process lasts.
// It must be the key's only one, or they will take the same nonces: see OpenWallet.
func (c *Client) Wallet(key chain.Signer) *Wallet {
	return &Wallet{client: c, key: key, reading: make(chan struct{}, 1), record: newRecord(nil)}
}

// OpenWallet returns a wallet that records each payment in a folder before it sends it. Wallets that
// share the folder never take the same nonce, whatever their processes. It can serve many keys and chains.
func (c *Client) OpenWallet(key chain.Signer, dir string) (*Wallet, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the folder for the wallet's record: %w", err)
	}
	w := c.Wallet(key)
	w.dir = dir
	w.record = newRecord(sharedlog.New[change](w.path("nonces")))
	return w, nil
}

// path names a file that belongs to this key on this chain.
func (w *Wallet) path(name string) string {
	return filepath.Join(w.dir, fmt.Sprintf("%.16s-%.16s.%s", w.key.Public().String(), w.client.ChainID().String(), name))
}

// Pay signs an order and settles it. If it fails after signing, it returns the
// payment in the outcome, and that may yet pay: see Client.Settle.
func (w *Wallet) Pay(ctx context.Context, order Order, want Firmness) (Outcome, error) {
	if err := errors.Join(want.check(), order.check()); err != nil {
		return Outcome{}, err
	}
	claims, err := w.sign(ctx, []Order{order}, true, nil)
	if err != nil {
		return Outcome{}, err
	}
	p := &claims[0].Payment
	if w.Sending != nil {
		w.Sending(p)
	}
	outcome, err := w.settle(ctx, claims[0], want, true)
	if err != nil {
		outcome = Outcome{Payment: p, Receipt: chain.Receipt{ID: p.ID(w.client.ChainID())}}
	}
	return outcome, err
}

// Sign takes a nonce and signs, but sends nothing. A program that must survive its
// own crash stores the payment first, and then calls Settle as often as it takes.
func (w *Wallet) Sign(ctx context.Context, order Order) (*chain.Payment, error) {
	if err := order.check(); err != nil {
		return nil, err
	}
	claims, err := w.sign(ctx, []Order{order}, false, nil)
	if err != nil {
		return nil, err
	}
	return &claims[0].Payment, nil
}

// sign claims a nonce for each order, which is checked already. If keep is set, it must succeed before the claims count.
func (w *Wallet) sign(ctx context.Context, orders []Order, sending bool, keep func([]claim) error) ([]claim, error) {
	if slices.ContainsFunc(orders, func(o Order) bool { return o.Nonce == nil }) {
		if err := w.reread(ctx); err != nil {
			return nil, fmt.Errorf("read the wallet's nonce: %w", err)
		}
	}
	claims, changes := make([]claim, len(orders)), make([]change, len(orders))
	return claims, w.record.use(ctx, func() error {
		free := w.record.free(w.committed, len(orders))
		for i, order := range orders {
			p := chain.Payment{To: order.To, Amount: order.Amount, Reference: order.Reference, Nonce: *cmp.Or(order.Nonce, &free[i])}
			p.Expires = uint64(time.Now().Add(cmp.Or(order.Expiry, defaultExpiry())).Unix())
			p.Sign(w.client.ChainID(), w.key)
			claims[i], changes[i].Claim = claim{Payment: p, Sent: sending, Chosen: order.Nonce != nil}, &claims[i]
		}
		if keep != nil {
			if err := keep(claims); err != nil {
				return err
			}
		}
		return w.record.save(changes...)
	})
}

// Settle is Client.Settle, but it also frees the nonce of a payment that turns out not to use it.
func (w *Wallet) Settle(ctx context.Context, p *chain.Payment, want Firmness) (Outcome, error) {
	if p.From != w.key.Public() {
		return w.client.Settle(ctx, p, want)
	}
	var before claim
	var known bool
	err := w.record.use(ctx, func() error {
		if before, known = w.record.find(p); before.Sent {
			return nil
		}
		return w.record.save(change{Claim: &claim{Payment: *p, Sent: true, Chosen: before.Chosen}})
	})
	if err != nil {
		return Outcome{}, err
	}
	return w.settle(ctx, before, want, known && !before.Sent)
}

// settle is told whether this is the first time that the payment is sent. Only then does a refusal show that no node has it.
func (w *Wallet) settle(ctx context.Context, c claim, want Firmness, first bool) (Outcome, error) {
	p := &c.Payment
	if c.Chosen {
		if earlier, ok := w.client.earlierTry(ctx, p); ok {
			return w.client.Settle(ctx, earlier, want)
		}
	}
	outcome, err := w.client.Settle(ctx, p, want)
	var changes []change
	switch {
	case err == nil:
		changes = changesFor(outcome, p)
	case first && errors.Is(err, errRefused):
		changes = []change{{Release: p}}
	}
	// Someone else signs with this key, or a gap has opened, so the wallet's count is out of date.
	w.note(ctx, changes, outcome.Rival != nil || outcome.Receipt.Reason == chain.ReasonExpired || errors.Is(err, errRefused))
	if c.Chosen && outcome.Rival != nil && termsOf(outcome.Rival) == termsOf(p) {
		return w.client.Wait(ctx, outcome.Rival.ID(w.client.ChainID()), want)
	}
	return outcome, err
}

// changesFor returns what a payment's proven outcome says of its nonce.
func changesFor(outcome Outcome, p *chain.Payment) []change {
	switch {
	case !outcome.Receipt.Status.Settled():
		return nil
	case outcome.Receipt.Reason == chain.ReasonExpired && outcome.Rival == nil:
		return []change{{Release: p}}
	default:
		return []change{{Floor: p.Nonce + 1}}
	}
}

// note saves what an outcome has shown. A failure only leaves a nonce claimed until the
// next reread, so it must not hide the outcome; the next payment will report it.
func (w *Wallet) note(ctx context.Context, changes []change, outOfDate bool) {
	if len(changes) == 0 && !outOfDate {
		return
	}
	_ = w.record.use(ctx, func() error {
		if outOfDate {
			w.readAt = time.Time{}
		}
		return w.record.save(slices.DeleteFunc(changes, func(c change) bool { return c.Release == nil && c.Floor <= w.record.floor })...)
	})
}
