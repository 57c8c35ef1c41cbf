package client

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// ByNonce returns the proven outcome of whichever payment has used a sender's nonce in a block.
// It returns ErrUnknown if every node says that none has, or that it lacks that history.
func (c *Client) ByNonce(ctx context.Context, sender chain.Key, nonce uint64) (outcome Outcome, err error) {
	err = nodes.Retry(ctx, func() error {
		return c.nodes.Sweep(ctx, func(node string) (err error) {
			outcome, err = c.provenUserAt(ctx, node, sender, nonce)
			return err
		})
	})
	if errors.Is(err, nodes.ErrRefused) && nodes.Lacks(err) {
		err = fmt.Errorf("%w (%w)", ErrUnknown, err)
	}
	return outcome, err
}

// provenUserAt holds a node to its word of which payment has used a nonce.
func (c *Client) provenUserAt(ctx context.Context, node string, sender chain.Key, nonce uint64) (Outcome, error) {
	var said api.AccountPayment
	err := c.nodes.Call(ctx, fmt.Sprintf("%s/v1/accounts/%s/nonces/%d", node, sender, nonce), 0, nil, &said)
	if err != nil {
		return Outcome{}, err
	}
	if p := &said.Payment; p.From != sender || p.Nonce != nonce || !c.trust.Signed(p) {
		return Outcome{}, errors.New("it names a payment that the sender did not sign with that nonce")
	}
	outcome, err := c.prove(ctx, node, said.Payment.ID(c.ChainID()))
	if err == nil && outcome.Receipt.Batch.IsZero() {
		err = errors.New("it names a payment that did not use the nonce")
	}
	outcome.Payment = &said.Payment
	return outcome, err
}
