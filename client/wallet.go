package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A Wallet pays orders from one account. It keeps nothing, so any number of wallets may use a key at once, on any devices.
// It is safe for concurrent use if its key is.
type Wallet struct {
	// Placing, if set, is told the ID that Pay has made for an order with none. If it fails, nothing is signed.
	Placing func(key string) error
	// Sending, if set, is told of each signing before any node is. For a payroll that is its first step.
	Sending func(*tx.Signed)
	// MaxFee is the most that one step may cost, with its opening fees. If it is 0, the wallet pays the fees that are in force.
	MaxFee uint64

	client *Client
	key    Key
	payer  tx.Authority
}

// Wallet returns the wallet of a key that this process holds.
func (c *Client) Wallet(key chain.Signer) *Wallet { return c.WalletFor(heldKey{key}) }

// WalletFor returns the wallet of the account whose address is a key's.
func (c *Client) WalletFor(key Key) *Wallet {
	holders := tx.Keyholders{Need: 1, Keys: []tx.Keyholder{key.Keyholder()}}
	return &Wallet{client: c, key: key, payer: tx.Authority{Account: holders.Address(), Keyholders: holders}}
}

// OpenWallet is Wallet, and has the client remember the anchor's newer keys in a folder from one process to the next.
func (c *Client) OpenWallet(key chain.Signer, dir string) (*Wallet, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the wallet's folder: %w", err)
	}
	if err := c.trust.RememberIn(dir); err != nil {
		return nil, err
	}
	return c.Wallet(key), nil
}

// Address returns that of the account which the wallet pays from.
func (w *Wallet) Address() chain.Key { return w.payer.Account }

// Pay pays an order, and waits until its outcome is proven that firm. Check the outcome's status, since an earlier release may have dropped it.
//
// After a crash or an error, call it again with the same order, from anywhere. That gives the first outcome, and never pays twice.
// An order with no Key gets one, which is in the outcome even with an error. A *Refusal means that this call has signed nothing.
func (w *Wallet) Pay(ctx context.Context, order Order, want Firmness) (Outcome, error) {
	return w.pay(ctx, order, want, nil)
}

func (w *Wallet) pay(ctx context.Context, order Order, want Firmness, mayBegin func(context.Context, *sight) error) (Outcome, error) {
	if err := want.check(); err != nil {
		return Outcome{}, err
	}
	s, err := w.place(ctx, order)
	if err != nil {
		return Outcome{Key: order.Key}, err
	}
	e := w.errand(s, s.steps)
	e.want, e.mayBegin = want, mayBegin
	return e.carryOut(ctx)
}

// place checks an order, and gives it an ID if it has none.
func (w *Wallet) place(ctx context.Context, order Order) (*subject, error) {
	steps, err := order.steps()
	if err != nil {
		return nil, err
	}
	isNew := order.Key == ""
	if isNew && !order.Placed.IsZero() {
		return nil, errors.New("an order with a date needs a key, by which a repeat is known")
	} else if isNew {
		order.Key = newID(w.client.nodes.Recently(ctx))
	}
	s, err := named(w.client.ChainID(), w.payer, order.Key, order.Placed)
	if err == nil {
		s.isNew, err = isNew, s.setSteps(steps)
	}
	if err == nil && isNew && w.Placing != nil {
		err = w.Placing(s.id)
	}
	return s, err
}

func (w *Wallet) errand(order *subject, steps []tx.Step) *errand {
	order.envelope.MaxFee = cmp.Or(w.MaxFee, math.MaxUint64)
	return &errand{client: w.client, order: order, want: Final, signer: w.sign, steps: steps, unblock: w.unblock}
}

// carryOut is run for a caller to whom a cancel is a failure.
func (e *errand) carryOut(ctx context.Context) (Outcome, error) {
	found, err := e.run(ctx)
	if found.State == Cancelled {
		err = fmt.Errorf("%w: %q", ErrCancelled, found.Key)
	}
	return found.Outcome, err
}

func (w *Wallet) sign(ctx context.Context, draft *tx.Draft) error {
	signature, err := w.key.Sign(ctx, draft)
	if err == nil {
		err = draft.Add(signature)
	}
	if err != nil {
		return fmt.Errorf("the key did not sign: %w", err)
	}
	first, err := draft.Step(0)
	if err == nil && w.Sending != nil {
		w.Sending(first)
	}
	return err
}

// CancelOrder ends an order by its Key and Placed, whoever has signed for it or will, and waits until that is final.
// The outcome's State is Cancelled, or else Paid or Dropped if the cancel came too late. After an error the order may still pay.
// The ledger can't tell a mistyped ID from an order that has not reached it, and cancels that too.
func (w *Wallet) CancelOrder(ctx context.Context, order Order) (Outcome, error) {
	s, err := named(w.client.ChainID(), w.payer, order.Key, order.Placed)
	if err != nil {
		return Outcome{}, err
	}
	return w.cancel(ctx, s)
}

// cancel takes an order with no terms.
func (w *Wallet) cancel(ctx context.Context, order *subject) (Outcome, error) {
	found, err := w.errand(order, []tx.Step{{Cancel: true}}).run(ctx)
	return found.Outcome, err
}

// Do is Pay for a lasting order of any operations. It waits until that is final.
func (w *Wallet) Do(ctx context.Context, id string, step tx.Step) (Outcome, error) {
	s, err := lasting(w.client.ChainID(), w.payer, id)
	if err == nil {
		err = s.setSteps([]tx.Step{step})
	}
	if err != nil {
		return Outcome{}, err
	}
	return w.errand(s, s.steps).carryOut(ctx)
}

// Draft is the first half of Pay, for an order that is signed elsewhere. Client.Submit is the second, and must follow within tx.MaxLife.
// The draft is nil if the order has ended.
func (w *Wallet) Draft(ctx context.Context, order Order) (*tx.Draft, Outcome, error) {
	s, err := w.place(ctx, order)
	if err != nil {
		return nil, Outcome{}, err
	}
	e := w.errand(s, nil)
	e.signer = nil
	found, err := e.run(ctx)
	if err != nil || found.State != Unpaid {
		return nil, found.Outcome, err
	}
	draft, err := w.client.draftOn(ctx, found.seen, s, s.steps)
	return draft, found.Outcome, err
}

// Show proves what has become of a payer's order, as of the anchor's checkpoint, and signs nothing.
// It compares the order's terms if it has any. An order that is Unpaid may be on its way.
func (c *Client) Show(ctx context.Context, payer chain.Key, order Order) (Outcome, error) {
	s, err := named(c.ChainID(), tx.Authority{Account: payer}, order.Key, order.Placed)
	if err == nil && (order.hasOneTransfer() || len(order.Transfers) > 0) {
		var steps []tx.Step
		if steps, err = order.steps(); err == nil {
			err = s.setSteps(steps)
		}
	} else if err == nil {
		s.addSeries(order.Key, s.envelope.Date) // it may be a payroll's name
	}
	if err != nil {
		return Outcome{}, err
	}
	found, err := c.show(ctx, s)
	return found.Outcome, err
}

func (c *Client) show(ctx context.Context, order *subject) (finding, error) {
	return (&errand{client: c, order: order, want: Final}).run(ctx)
}
