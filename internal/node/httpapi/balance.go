package httpapi

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/internal/payments/store"
)

func (pr *prover) getAccountProof(c *call) error {
	var address chain.Key
	if err := c.address(&address); err != nil {
		return err
	}
	return pr.whenSteady(c, func() error {
		var final *store.FinalAccount
		switch err := c.work(func() (err error) {
			final, err = pr.Store.ProveAccount(address)
			return err
		}); {
		case errors.Is(err, store.ErrNotFound):
			return errNoAccount(address)
		case err != nil:
			return err
		}
		entry, err := pr.entryFor(c, final.Block.Height)
		if err != nil {
			return err
		}
		p := &receiptproof.Balance{Account: final.Account, Batch: final.Batch, Anchored: entry}
		return c.answer(func() (any, error) { return p, nil })
	})
}

func errNoAccount(address chain.Key) error {
	return api.Refuse(api.CodeNoProof, "%s has no account in the final state, and an account's absence can't be proved", address)
}
