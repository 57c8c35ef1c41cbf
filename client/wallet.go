package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A Wallet pays orders from one account. It keeps nothing, so any number of wallets may use a key at once, on any devices.
// It is safe for concurrent use if its keys are.
type Wallet struct {
	// Placing, if set, lets Pay make an ID for an order with none, and must store it for a repeat. If it fails, nothing is signed.
	Placing func(key string) error
	// Sending, if set, is told of each signing before any node is. For a payroll that is its first step.
	Sending func(*tx.Signed)
	// MaxFee is the most that one step may cost, with its opening fees. If it is 0, the wallet signs for no more than the fees in force, and signs anew if they rise.
	MaxFee uint64
	// Sponsor, if set, pays the fees. Its keys must be among the wallet's, or approve the proposal.
	Sponsor *Access
	// At, if set, is when a lasting order's signing begins to count. That gives approvers until then, and tx.MaxLife more.
	At time.Time

	client *Client
	keys   []Key
	// base has the chain, the payer and the space of each order.
	base  tx.Envelope
	grant string
}

// Wallet returns the wallet of a key that this process holds.
func (c *Client) Wallet(key chain.Signer) *Wallet { return c.WalletFor(Held(key)) }

// WalletFor returns the wallet of the account whose address is a key's.
func (c *Client) WalletFor(key Key) *Wallet {
	holders := tx.Keyholders{Need: 1, Keys: []tx.Keyholder{key.Keyholder()}}
	w := c.WalletAt(Access{Account: holders.Address()}, key)
	w.base.Payer.Keyholders = holders
	return w
}

// WalletAt returns a wallet for any account. It learns from the ledger who must sign, and asks its keys in turn until enough have.
// A call for which they are too few fails with *Unsigned.
func (c *Client) WalletAt(a Access, keys ...Key) *Wallet {
	return &Wallet{client: c, keys: keys, base: tx.Envelope{Chain: c.ChainID(), Payer: a.authority(), Space: a.Payee}, grant: a.Grant}
}

// OpenWallet is Wallet and RememberIn.
func (c *Client) OpenWallet(key chain.Signer, dir string) (*Wallet, error) {
	if err := c.RememberIn(dir); err != nil {
		return nil, err
	}
	return c.Wallet(key), nil
}

// RememberIn has the client keep the anchor's newer keys in a folder from one process to the next.
func (c *Client) RememberIn(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("make the wallet's folder: %w", err)
	}
	return c.trust.RememberIn(dir)
}

// Address returns that of the account which the wallet pays from.
func (w *Wallet) Address() chain.Key { return w.base.Payer.Account }

// Pay pays an order, and waits until its outcome is proven that firm. Check the outcome's status, since an earlier release may have dropped it.
//
// After a crash or an error, call it again with the same order, from anywhere. That gives the first outcome, and never pays twice.
// A *Refusal means that this call has signed nothing.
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

// place checks an order, and gives it an ID if it has none and somebody will keep that.
func (w *Wallet) place(ctx context.Context, order Order) (*subject, error) {
	steps, err := order.steps()
	if err != nil {
		return nil, err
	}
	isNew := order.Key == ""
	if isNew && (w.Placing == nil || !order.Placed.IsZero()) {
		return nil, errors.New("an order needs a key, by which a repeat is known; give your own, or store one from NewID with the debt")
	} else if isNew {
		order.Key = newID(w.client.nodes.Recently(ctx))
	}
	s, err := named(w.base, order.Key, order.Placed)
	if err == nil {
		s.isNew, s.hints.WithdrawsTo, s.toOwnKey, err = isNew, order.withdrawsTo, order.toOwnKey, s.setSteps(steps)
	}
	if err == nil && isNew {
		err = w.Placing(s.id)
	}
	return s, err
}

func (w *Wallet) errand(order *subject, steps []tx.Step) *errand {
	order.envelope.MaxFee, order.paysFeesInForce, order.opens = w.MaxFee, w.MaxFee == 0, uint64(max(w.At.Unix(), 0))
	order.hints.Grants = append(order.hints.Grants, w.grant)
	if w.Sponsor != nil {
		order.envelope.Sponsor, order.hints.Grants = new(w.Sponsor.authority()), append(order.hints.Grants, w.Sponsor.Grant)
	}
	return &errand{client: w.client, order: order, want: Final, signer: w.sign, keys: w.keys, steps: steps, unblock: w.unblock}
}

// carryOut is run for a caller to whom a cancel is a failure, and so is a grant that was made earlier and has ended.
func (e *errand) carryOut(ctx context.Context) (Outcome, error) {
	found, err := e.run(ctx)
	if found.State == Cancelled {
		err = fmt.Errorf("%w: %q", ErrCancelled, found.Key)
	} else if found.Earlier && e.makesGrant() {
		var seen *sight
		if seen, err = e.client.proveRights(ctx, &tx.Authority{Account: e.order.envelope.Payer.Account, Grant: e.order.envelope.Key()}); err == nil && seen.grant.Amount == 0 {
			err = fmt.Errorf("%w: %q was made and has been ended; a name serves once, so choose another", ErrNoGrant, found.Key)
		}
	}
	return found.Outcome, err
}

func (w *Wallet) sign(ctx context.Context, p *Proposal) error {
	if err := p.gather(ctx, w.keys); err != nil {
		return err
	}
	first, err := p.draft.Step(0)
	if err == nil && w.Sending != nil {
		w.Sending(first)
	}
	return err
}

// CancelOrder ends an order by its Key and Placed, whoever has signed for it or will, and waits until that is final.
// The outcome's State is Cancelled, or else Paid or Dropped if the cancel came too late. After an error the order may still pay.
// The ledger can't tell a mistyped ID from an order that has not reached it, and cancels that too.
// A grant's payee should give the order's terms, without which a cancel that comes too late fails with ErrNeedsTerms.
func (w *Wallet) CancelOrder(ctx context.Context, order Order) (Outcome, error) {
	s, err := named(w.base, order.Key, order.Placed)
	if err == nil && s.isPayees() && order.hasTerms() {
		err = w.compare(s, order)
	}
	if err != nil {
		return Outcome{}, err
	}
	return w.cancel(ctx, s)
}

func (w *Wallet) cancel(ctx context.Context, order *subject) (Outcome, error) {
	order.envelope.Total = 0 // whatever its terms, a cancel spends nothing of a limit
	found, err := w.errand(order, []tx.Step{{Cancel: true}}).run(ctx)
	return found.Outcome, err
}

// Do is Pay for a lasting order of any operations. It waits until that is final.
func (w *Wallet) Do(ctx context.Context, id string, step tx.Step) (Outcome, error) {
	s, err := lasting(w.base, id)
	if err == nil {
		err = s.setSteps([]tx.Step{step})
	}
	if err != nil {
		return Outcome{}, err
	}
	return w.errand(s, s.steps).carryOut(ctx)
}

// Sign is the first half of Pay, for a transaction that goes to the chain in another way, such as by Client.Submit.
// That must be within tx.MaxLife. The transaction is nil if the order has ended.
func (w *Wallet) Sign(ctx context.Context, order Order) (*tx.Signed, Outcome, error) {
	s, err := w.place(ctx, order)
	if err != nil {
		return nil, Outcome{}, err
	}
	e := w.errand(s, s.steps)
	e.keeps = true
	found, err := e.run(ctx)
	if err != nil || !found.goesOn() {
		return nil, found.Outcome, err
	}
	t, err := e.signed.Step(0)
	return t, found.Outcome, err
}

// Show proves what has become of a payer's order, as of the anchor's checkpoint, and signs nothing.
// It compares the order's terms if it has any. An order that is Unpaid may be on its way.
func (c *Client) Show(ctx context.Context, payer chain.Key, order Order) (Outcome, error) {
	return c.WalletAt(Access{Account: payer}).Show(ctx, order)
}

// Show is Client.Show for the wallet's orders, which are apart from the payer's own if its grant names a payee.
// It takes a capture or a withdrawal for its Order. A payee's order is Paid only if it has its terms: see ErrNeedsTerms.
func (w *Wallet) Show(ctx context.Context, order Order) (Outcome, error) {
	s, err := named(w.base, order.Key, order.Placed)
	if err == nil && order.hasTerms() {
		err = w.compare(s, order)
	} else if err == nil {
		s.addSeries(order.Key, s.envelope.Date) // it may be a payroll's name
	}
	if err != nil {
		return Outcome{}, err
	}
	found, err := w.client.show(ctx, s)
	return found.Outcome, err
}

// compare gives a subject that is only looked up the order's terms, whichever call it was given to.
func (w *Wallet) compare(s *subject, order Order) error {
	if order.hasOneTransfer() && !s.isPayees() { // a payee's customer could withdraw to it
		exit := chain.ExitOf(cmp.Or(order.To, w.Address()))
		s.alike = append(s.alike, tx.TermsOf(tx.Transfer{To: exit, Amount: order.Amount, Reference: tx.ShortReference(order.Reference)}))
		order.To = cmp.Or(order.To, exit)
	}
	steps, err := order.steps()
	if err != nil {
		return err
	} else if w.base.Payer.HasGrant() && s.envelope.Lasting() && s.setSteps(w.capturing(steps[0])) == nil {
		s.alike = append(s.alike, s.terms)
	}
	return s.setSteps(steps)
}

func (w *Wallet) capturing(step tx.Step) []tx.Step {
	step.Ends = []tx.End{{Grant: w.base.Payer.Grant}}
	return []tx.Step{step}
}

func (c *Client) show(ctx context.Context, order *subject) (finding, error) {
	return (&errand{client: c, order: order, want: Final}).run(ctx)
}
