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

// closeGap voids the nonce at which a payment would convert its key, if enough nodes say that revoked payments wait for it.
// One liar could otherwise spend the key's fees, or release a payment that was left behind a gap on purpose.
func (c *Client) closeGap(ctx context.Context, node string, conversion *chain.Payment, key chain.Signer) error {
	set := c.nodes
	seesGap := func(node string) bool {
		r, err := c.postOrder(ctx, node, conversion, Final, 0)
		return err == nil && r.waitsFor(chain.ReasonRevokedGap)
	}
	if !seesGap(node) {
		return nil
	}
	var witnesses []string
	enough := func() bool { return set.Enough(witnesses) }
	for witness := range nodes.AskAll(set, 0, enough, func(node string) string {
		if seesGap(node) {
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
	void := chain.NonceVoid(conversion.From, conversion.EndsNoncesAt(), conversion.Since())
	void.Sign(c.ChainID(), key)
	answers, err := set.PostAll(ctx, node, []*chain.Payment{&void})
	if err == nil && answers[0].Error != nil {
		err = answers[0].Error
	}
	return nodes.Plain(err)
}
