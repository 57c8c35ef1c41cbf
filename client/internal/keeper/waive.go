package keeper

import (
	"context"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// Waive moves the register's horizon to the present. It takes the count of what came before from one proof.
func (k *Keeper) Waive(ctx context.Context, node string) (waived uint64, err error) {
	from, err := k.accountSight(ctx, node)
	if err != nil {
		return 0, err
	}
	recent := map[chain.OrderRecord]bool{}
	t := tableReading{Keeper: k, node: node, since: from.Second, take: func(records []book.Record) error {
		for _, r := range records {
			if r.Key != chain.ConversionKey {
				recent[r.OrderRecord] = true
			}
		}
		return k.Save(ctx, func(b *book.Book) { b.AddRecords(records) })
	}}
	s, err := t.readPart(ctx, chain.AllOrders)
	if err != nil {
		return 0, err
	} else if !s.Account.TakesOrders() {
		return 0, nodes.Halt(errors.New("nothing was waived, since the key can still pay by nonce; it converts when it is first asked to pay an order"))
	}
	return Consult(ctx, k, func(b *book.Book) (uint64, error) {
		if from.Second < b.Through {
			return 0, errBehindBook
		}
		return b.Waive(from, s, uint64(len(recent))), nil
	})
}
