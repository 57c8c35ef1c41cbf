package tx

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// WorthQueries ask for all that says what an account has, and who may take it.
var WorthQueries = []Query{{Kind: KindSettings}, {Kind: KindGrant}, {Kind: KindHold}}

// A Worth proves those records and the balance, after one batch.
type Worth struct {
	Account chain.Key         `json:"account"`
	Batch   chain.BatchHeader `json:"batch"`
	Records Proof             `json:"records"`
}

// Verify returns the sum of the account's balance and all that it has reserved. The caller must know that the batch is anchored.
func (w *Worth) Verify() (_ *View, sum uint64, _ error) {
	view, err := w.Records.Verify(&w.Batch, w.Account)
	if err != nil {
		return nil, 0, err
	}
	_, noSettings := view.Settings()
	reserved, err := view.Reserved()
	return view, view.Account.Balance + reserved, errors.Join(noSettings, err)
}

// A Claim asks the anchor of a closed chain to pay all of an account to an address.
type Claim struct {
	Worth
	To chain.Key `json:"to"`
	// Warrant is the controller's, of Hash. The exit of To needs none.
	Warrant Warrant `json:"warrant,omitempty"`
}

// Hash covers the closing's ID, so that nobody can be led to sign a claim while the chain runs.
func (c *Claim) Hash(chainID, closing chain.Hash) chain.Hash {
	return chain.Digest("kestrel/claim/v1", []chain.Hash{chainID, closing, chain.Hash(c.Account), chain.Hash(c.To)})
}

// Verify returns the account's worth, if the claim is by right.
func (c *Claim) Verify(v chain.Verifier, chainID, closing chain.Hash) (uint64, error) {
	view, sum, err := c.Worth.Verify()
	switch {
	case err != nil || c.Account == chain.ExitOf(c.To):
		return sum, err
	case c.Account.IsExit():
		return 0, fmt.Errorf("that is not the exit of %s", c.To)
	case c.To == chain.Key{}:
		return 0, errors.New("the claim names nobody to pay")
	}
	_, err = view.CheckWarrant(v, c.Warrant, c.Hash(chainID, closing))
	return sum, err
}
