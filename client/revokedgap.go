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

// closeGap voids the nonces from that at which a payment would convert its key, as far as enough nodes say that revoked
// payments wait for them. One liar could otherwise spend the key's fees, or release a payment that was left behind a gap on purpose.
func (c *Client) closeGap(ctx context.Context, node string, conversion *chain.Payment, key chain.Signer) error {
	type word struct {
		node string
		gap  uint32
	}
	ask := func(node string) word {
		if r, err := c.postOrder(ctx, node, conversion, Final, 0); err == nil && r.waitsFor(chain.ReasonRevokedGap) {
			return word{node, r.Posted.Gap}
		}
		return word{}
	}
	gap := min(ask(node).gap, chain.MaxGap)
	if gap == 0 {
		return nil
	}
	var witnesses []string
	enough := func() bool { return c.nodes.Enough(witnesses) }
	for its := range nodes.AskAll(c.nodes, 0, enough, ask) {
		if its.gap > 0 {
			witnesses, gap = append(witnesses, its.node), min(gap, its.gap)
		}
	}
	if !enough() {
		return nil
	}
	voids := make([]*chain.Payment, gap)
	for i := range voids {
		voids[i] = new(chain.NonceVoid(conversion.From, conversion.EndsNoncesAt()+uint64(i), conversion.Since()))
		voids[i].Sign(c.ChainID(), key)
	}
	answers, err := c.nodes.PostAll(ctx, node, voids)
	if err == nil && answers[0].Error != nil {
		err = answers[0].Error
	}
	return nodes.Plain(err)
}
