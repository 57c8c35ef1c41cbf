package client

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// bindFormerCancels puts a nonce wallet's cancels on the ledger, once the key has converted, so that they bind other devices.
// The caller's own outcome matters more, so a failure only leaves them to the next call.
func (t *teller) bindFormerCancels(ctx context.Context) {
	if account := t.glanced.Load(); account == nil || !account.TakesOrders() || t.boundCancels.Swap(true) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, t.client.nodes.LongestStay(ctx))
	defer cancel()
	owed, err := t.keeper.Holds(ctx, func(b *book.Book) bool { return b.UnboundCancels(0) != nil })
	if owed {
		err = t.client.nodes.Persist(ctx, func(node string) error { return t.postFormerCancels(ctx, node) })
	}
	t.boundCancels.Store(err == nil || errors.Is(err, ErrNeedsArchive))
}

func (t *teller) postFormerCancels(ctx context.Context, node string) error {
	s, err := t.keeper.CatchUp(ctx, node)
	if err != nil {
		return err
	}
	payments, err := keeper.Consult(ctx, t.keeper, func(b *book.Book) ([]chain.Payment, error) {
		since := b.Since(new(book.Entry), s)
		return b.UnboundCancels(since), t.checkSince(since)
	})
	for some := range slices.Chunk(payments, nodes.CallsAtOnce) {
		if err != nil {
			break
		}
		var posts errgroup.Group
		for _, p := range some {
			posts.Go(func() error {
				_, err := t.postFinal(ctx, node, t.signed(p), new(t.client.nodes.NewPace()))
				return err
			})
		}
		err = posts.Wait()
	}
	return err
}
