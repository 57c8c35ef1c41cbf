package client

import (
	"context"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// A ProvenAccount is a wallet's balance and next nonce at an anchored block.
type ProvenAccount struct {
	chain.Account
	Block chain.Header `json:"block"`
	// Time is that of the block's tip. No later batch is dated before it.
	Time chain.Time `json:"time"`
}

// ProvenAccount returns the final figures on the anchor's signature, so one node is enough. They are at least
// as new as the checkpoint was when it was called. That an address has no account can't be proven,
// so it is a Refusal, once Config.Witnesses nodes that are up to date say so.
func (c *Client) ProvenAccount(ctx context.Context, address chain.Key) (proven ProvenAccount, err error) {
	var checkpoint chain.Height
	if err := nodes.Retry(ctx, func() error {
		terms, err := c.trust.FreshTerms(ctx, 0)
		if err == nil {
			checkpoint = terms.Checkpoint.Height
		}
		return err
	}); err != nil {
		return proven, err
	}
	err = nodes.Retry(ctx, func() (err error) {
		proven, err = c.proveAccount(ctx, address, checkpoint)
		return err
	})
	return proven, err
}

// proveAccount asks each node once, until one proves the account at the checkpoint or later.
func (c *Client) proveAccount(ctx context.Context, address chain.Key, checkpoint chain.Height) (proven ProvenAccount, err error) {
	var denial error
	var deniers []string
	err = c.nodes.Sweep(ctx, func(node string) error {
		var p receiptproof.Balance
		if covers, err := c.nodes.Ask(ctx, node+"/v1/accounts/"+address.String()+"/proof", 0, nil, &p); err != nil {
			if nodes.HasCode(err, api.CodeNoProof) && (nodes.Floor{Final: checkpoint}).Check(covers) == nil {
				denial, deniers = err, append(deniers, node)
			}
			return err
		}
		account, block, err := c.trust.VerifyBalance(ctx, &p, address)
		switch {
		case err != nil:
			return fmt.Errorf("its proof does not hold: %w", err)
		case block.Height < checkpoint:
			return fmt.Errorf("it is behind: block %d is anchored, and not yet final there", checkpoint)
		}
		c.trust.NoteProven(&block, true)
		proven = ProvenAccount{account, block, p.Batch.Time}
		return nil
	})
	if err != nil && c.nodes.Enough(deniers) {
		return proven, fmt.Errorf("%w: %w", nodes.ErrRefused, denial)
	}
	return proven, err
}
