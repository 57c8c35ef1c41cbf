package httpapi

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
)

func (pr *prover) getExitProof(c *call) error {
	var to chain.Key
	if err := c.address(&to); err != nil {
		return err
	}
	return pr.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			proof, err := pr.Store.ProveExit(to)
			if errors.Is(err, store.ErrNotFound) {
				err = api.Refuse(api.CodeNoProof, "no withdrawal to %s is final", to)
			}
			return proof, err
		})
	})
}
