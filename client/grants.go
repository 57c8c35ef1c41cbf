package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A Change is what an account's controller does in one transaction.
type Change struct {
	// Name is the ID of its order, and the name of its Grant. It serves once, for ever, so a repeat changes nothing.
	// A change with no Grant may do without.
	Name  string
	Grant *tx.Grant
	// End has the names of grants, which must exist.
	End []string
	// Controller takes the account over. Enough of its keyholders must sign too, to show that they can.
	Controller *tx.Keyholders
}

// Amend makes a change, and waits until it is final. It is as safe to repeat as Pay, but fails with ErrNoGrant once its grant has been ended.
func (w *Wallet) Amend(ctx context.Context, change Change) (Outcome, error) {
	if w.base.Payer.HasGrant() {
		return Outcome{}, fmt.Errorf("%w: only the account's controller can make grants or change who controls it", tx.RefusedScope)
	}
	s, err := w.changeOf(change)
	if err != nil {
		return Outcome{}, err
	}
	return w.errand(s, s.steps).carryOut(ctx)
}

// EndGrant revokes a grant and frees its hold, and waits until that is final. It also succeeds if another has ended the grant.
// The grant's own keyholders may end it at any time. The controller may too, but one with a hold only after its end.
func (w *Wallet) EndGrant(ctx context.Context, name string) (Outcome, error) {
	s, err := w.changeOf(Change{End: []string{name}})
	if err != nil {
		return Outcome{}, err
	}
	if s.onlyEnds = true; w.base.Payer.HasGrant() { // its ID is new, so the caller need not know its space
		seen, err := w.client.proveRights(ctx, &w.base.Payer)
		if err != nil {
			return Outcome{}, err
		}
		s.envelope.Space = seen.grant.Payee
	}
	return w.errand(s, s.steps).carryOut(ctx)
}

func (w *Wallet) changeOf(change Change) (*subject, error) {
	base, step := w.base, tx.Step{Grant: change.Grant}
	if !base.Payer.HasGrant() {
		base.Space = tx.ControllersSpace
	}
	switch g := change.Grant; {
	case g != nil && (PlainID(change.Name) == "" || strings.HasPrefix(PlainID(change.Name), keyPrefix)):
		return nil, fmt.Errorf("a grant needs a name, which does not begin with %q", keyPrefix)
	case g != nil && g.Payee != (chain.Key{}) && keys.CheckPayee(g.Payee) != nil:
		return nil, keys.CheckPayee(g.Payee)
	case len(change.End) >= api.MaxRecordKeys:
		return nil, fmt.Errorf("a change may end %d grants, not %d", api.MaxRecordKeys-1, len(change.End))
	case change.Name == "": // whoever could guess the name could have used it up
		change.Name = "change " + strings.ToLower(rand.Text())
	}
	for _, name := range change.End {
		step.Ends = append(step.Ends, tx.End{Grant: GrantKey(w.Address(), name)})
	}
	slices.SortFunc(step.Ends, func(a, b tx.End) int { return a.Grant.Compare(b.Grant) })
	if step.Ends = slices.Compact(step.Ends); change.Controller != nil {
		step.Control = &tx.Control{Keyholders: *change.Controller}
	}
	s, err := lasting(base, change.Name)
	if err != nil {
		return nil, err
	}
	s.hints.Grants = slices.Clone(change.End)
	return s, s.setSteps([]tx.Step{step})
}

// Capture is Pay under a grant, and ends that grant in the same transaction, which frees the rest of its hold.
// The order needs a Key of the caller's own, and no date.
func (w *Wallet) Capture(ctx context.Context, order Order, want Firmness) (Outcome, error) {
	if !w.base.Payer.HasGrant() || !order.Placed.IsZero() {
		return Outcome{}, errors.New("a capture needs a wallet with a grant, and an order with no date")
	}
	steps, err := order.steps()
	s, badID := lasting(w.base, order.Key)
	if err = errors.Join(err, badID, want.check()); err != nil {
		return Outcome{}, err
	}
	if err := s.setSteps(w.capturing(steps[0])); err != nil {
		return Outcome{}, err
	}
	e := w.errand(s, s.steps)
	e.want = want
	return e.carryOut(ctx)
}

// Grant proves one of an account's, as of the anchor's checkpoint, and returns that block's second too. It fails with ErrNoGrant if there is none.
// Before you count on a grant, check its keyholders, its payee, its end and what is left. Only a hold is sure to be covered.
func (c *Client) Grant(ctx context.Context, account chain.Key, name string) (_ tx.Granted, second uint64, _ error) {
	seen, err := c.proveRights(ctx, new(Access{Account: account, Grant: name}.authority()))
	if err != nil {
		return tx.Granted{}, 0, err
	} else if seen.grant.Amount == 0 {
		return tx.Granted{}, 0, noGrant(account, GrantKey(account, name), []string{name})
	}
	return seen.grant.At(seen.Second), seen.Second, nil
}

// Controller proves who controls an account, as of the anchor's checkpoint.
func (c *Client) Controller(ctx context.Context, account chain.Key) (tx.Keyholders, error) {
	a := tx.Authority{Account: account}
	seen, err := c.proveRights(ctx, &a)
	if err != nil {
		return tx.Keyholders{}, err
	}
	return seen.signers(a), nil
}

// CancelProposal is CancelOrder for a proposal of the wallet's account, whatever it does and whoever has signed it.
func (w *Wallet) CancelProposal(ctx context.Context, p *Proposal) (Outcome, error) {
	base, e := w.base, p.Envelope()
	if e.Chain != base.Chain || e.Payer.Account != w.Address() {
		return Outcome{}, fmt.Errorf("the proposal is for the account %s on the chain %.12s", keys.FormatAddress(e.Payer.Account), e.Chain)
	}
	base.Space, base.ID, base.Date, base.Made = e.Space, e.ID, e.Date, e.Made
	return w.cancel(ctx, &subject{id: p.id, envelope: base})
}

// CheckProposal lets a key Approve a proposal that fails with ErrMayRepeat, if a proof shows that its order had not paid by its since.
func (c *Client) CheckProposal(ctx context.Context, p *Proposal) error {
	if p.MayRepeat() == nil {
		return nil
	} else if err := c.checkChain(p); err != nil {
		return err
	}
	found, err := c.show(ctx, &subject{id: p.id, envelope: *p.Envelope(), steps: p.steps, terms: p.Envelope().Terms()})
	if err != nil {
		return err
	} else if found.State != Unpaid || found.seen.Second < p.Envelope().Since {
		return fmt.Errorf("as of %s it is %s: %w", secondText(found.seen.Second), found.State, ErrMayRepeat)
	}
	p.isProvenUnpaid = true
	return nil
}

func (c *Client) checkChain(p *Proposal) error {
	if other := p.Envelope().Chain; other != c.ChainID() {
		return fmt.Errorf("the proposal is for the chain %.12s, and this is %.12s", other, c.ChainID())
	}
	return nil
}

// SendProposal sends one that has all its signatures, and waits until its outcome is proven that firm. Anyone may, any number of times.
// Its outcome is Pay's, Amend's, or CancelOrder's if it cancels. After ErrExpired, propose the order again under the same ID.
func (c *Client) SendProposal(ctx context.Context, p *Proposal, want Firmness) (Outcome, error) {
	s := &subject{id: p.id, envelope: *p.Envelope(), hints: p.hints, closes: p.Envelope().Expiry}
	if err := errors.Join(want.check(), p.gather(ctx, nil), c.checkChain(p)); err != nil {
		return Outcome{}, err
	}
	e := &errand{client: c, order: s, want: want, steps: p.steps, approved: p}
	e.signer = func(context.Context, *Proposal) error { return nil }
	e.unblock = c.WalletAt(Access{Account: s.envelope.Payer.Account}).unblock
	if p.steps[0].Cancel {
		e.want = Final
		found, err := e.run(ctx)
		return found.Outcome, err
	}
	s.steps, s.terms = p.steps, s.envelope.Terms()
	return e.carryOut(ctx)
}
