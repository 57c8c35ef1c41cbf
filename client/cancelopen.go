package client

import (
	"context"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

// CancelOpen is CancelOrder for an order that has begun, and of which only the key is known, as Records gives it for each hold.
// A grant's keyholders can leave one open under an ID that they tell nobody. Its transaction has the ID's hash, so this may need an archive.
func (w *Wallet) CancelOpen(ctx context.Context, key chain.OrderKey) (Outcome, error) {
	var begun atomic.Pointer[tx.Envelope]
	if _, err := nodes.Persist(ctx, w.client.nodes, func(ctx context.Context, turn *nodes.Turn) (bool, error) {
		return w.client.searchSent(ctx, turn, w.Address(), func() bool { return begun.Load() != nil }, func(t *tx.Signed) {
			if t.Payer() == w.Address() && t.Key() == key && t.Envelope().Lasting() {
				begun.Store(t.Envelope())
			}
		})
	}); err != nil {
		return Outcome{}, err
	}
	base := w.base
	base.Space, base.ID = begun.Load().Space, begun.Load().ID
	return w.cancel(ctx, &subject{id: GrantName(key), envelope: base})
}
