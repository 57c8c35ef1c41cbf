package client

import (
	"context"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// Payee reads an address for money as a person gave it. It returns keys.ErrUncheckable for one with no checksum and no account.
func (c *Client) Payee(ctx context.Context, text string) (chain.Key, error) {
	var p keys.Payee
	if err := p.UnmarshalText([]byte(text)); err != nil {
		return chain.Key{}, err
	}
	return p.Key(func(address chain.Key) (bool, error) { return c.HasAccount(ctx, address) })
}

// HasAccount goes by the word of Config.Witnesses nodes.
func (c *Client) HasAccount(ctx context.Context, address chain.Key) (bool, error) {
	unopened, err := c.Unopened(ctx, []chain.Key{address})
	if err != nil {
		return false, fmt.Errorf("the payee could not be looked up: %w", err)
	}
	return !unopened[address], nil
}
