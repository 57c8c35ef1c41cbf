package client

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// WaiveUnseen gives up, for good, on the key's past payments that no node shows, and on comparing orders with its nonce payments.
// It returns how many payments the book lacks. An order that one of them has paid will pay again, unless this book has it.
// So call it only once no such order can be asked for.
func (w *Wallet) WaiveUnseen(ctx context.Context) (waived uint64, err error) {
	// The census comes first, so that nothing which is paid during the search can count as missing.
	var census book.Census
	if err := w.client.nodes.Persist(ctx, func(node string) (err error) {
		census, err = w.keeper.Census(ctx, node)
		return err
	}); err != nil {
		return 0, err
	} else if !census.Account.TakesOrders() {
		return 0, errors.New("nothing was waived, since the key can still pay by nonce; it converts when it is first asked to pay an order")
	}
	err = w.client.nodes.Persist(ctx, func(node string) error {
		s, err := w.keeper.CatchUp(ctx, node)
		if err == nil {
			err = w.keeper.Compare(ctx, node, s)
		}
		if err != nil {
			return err
		}
		if lacking, err := w.keeper.Holds(ctx, func(b *book.Book) bool { return b.LacksNonces(s.Account) }); !lacking {
			return err
		}
		return nodes.Pruned{Cause: ErrNeedsArchive}
	})
	if errors.Is(err, nodes.ErrSilent) {
		return 0, fmt.Errorf("nothing was waived; ask again, or leave that node out: %w", err)
	} else if err != nil && !errors.Is(err, ErrNeedsArchive) {
		return 0, err
	}
	err = w.shelf.Use(ctx, func(b *book.Book) { waived = b.Waive(census) })
	return waived, err
}
