package client

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

// A key's conversion, or its first order, waits for its payments by nonce that a reset has revoked. Those may wait for nonces that nothing holds.

var errRevokedGap = errors.New("it says that the key's revoked payments wait for a nonce that nothing holds")

// A blocked payment or transaction is one that would convert its key at a nonce.
type blocked struct {
	route        string
	body         any
	id           chain.Hash
	nonce, since uint64
}

// unblock is for a key's first order. The revoked payments then pay, so the key must migrate.
func (w *Wallet) unblock(ctx context.Context, draft *tx.Draft) error {
	t, err := draft.Step(0)
	if err != nil {
		return err
	}
	return w.closeGap(ctx, blocked{"/v1/transactions", api.Transaction{Bytes: t.Bytes()}, t.ID(), 0, t.Envelope().Since})
}

// closeGap voids as many nonces as enough nodes say are missing.
// One liar could otherwise spend the key's fees, or release a payment that was left behind a gap on purpose.
func (w *Wallet) closeGap(ctx context.Context, b blocked) error {
	type word struct {
		node string
		gap  uint32
	}
	c := w.client
	ask := func(node string) word {
		var said chain.Receipt
		err := c.nodes.Call(ctx, node+b.route, 0, b.body, &said)
		if err == nil {
			err = c.nodes.Call(ctx, fmt.Sprint(node, b.route, "/", b.id), 0, nil, &said)
		}
		if err == nil && said.Reason == chain.ReasonRevokedGap {
			return word{node, said.Gap}
		}
		return word{}
	}
	var witnesses []string
	gap, enough := uint32(chain.MaxGap), func() bool { return c.nodes.Enough(witnesses) }
	for its := range nodes.AskAll(c.nodes, 0, enough, ask) {
		if its.gap > 0 {
			witnesses, gap = append(witnesses, its.node), min(gap, its.gap)
		}
	}
	held, isHeld := ownKey(w.base.Payer.Account, w.keys)
	if !isHeld || !enough() {
		return nil
	}
	for nonce := range uint64(gap) {
		void := chain.NonceVoid(w.base.Payer.Account, b.nonce+nonce, b.since)
		void.Sign(c.ChainID(), held)
		if err := c.Send(ctx, &void); err != nil {
			return err
		}
	}
	return nil
}
