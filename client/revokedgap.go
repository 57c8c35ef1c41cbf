package client

import (
	"context"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

var errRevokedFirst = errors.New("the key's conversion waits until the payments that a reset has revoked are included again, or have expired")

func (r *report) waitsFor(reason chain.Reason) bool {
	return r.Posted != nil && r.Posted.Reason == reason
}

// closeGap posts the void of a conversion's nonce, if enough nodes say that revoked payments wait for it.
// One liar could otherwise spend the key's fees, or release a payment that was left behind a gap on purpose.
func (c *Client) closeGap(ctx context.Context, node string, conversion, void *chain.Payment) error {
	set := c.nodes
	var witnesses []string
	enough := func() bool { return set.Enough(witnesses) }
	for witness := range nodes.AskAll(set, 0, enough, func(node string) string {
		if r, err := c.postOrder(ctx, node, conversion, Final, 0); err == nil && r.waitsFor(chain.ReasonRevokedGap) {
			return node
		}
		return ""
	}) {
		if witness != "" {
			witnesses = append(witnesses, witness)
		}
	}
	if !enough() {
		return nil
	}
	answers, err := set.PostAll(ctx, node, []*chain.Payment{void})
	if err == nil && answers[0].Error != nil {
		err = answers[0].Error
	}
	return nodes.Plain(err)
}
