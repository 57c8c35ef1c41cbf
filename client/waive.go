package client

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// WaiveUnseen gives up, for good, on the key's past payments that no node shows, and on comparing orders with its nonce payments.
// It returns how many payments the book lacks. An order that one of them has paid will pay again, unless this book has it.
// So call it only once no such order can be asked for.
func (w *Wallet) WaiveUnseen(ctx context.Context) (waived uint64, err error) {
	err = w.client.persist(ctx, func(node string) error {
		s, err := w.catchUp(ctx, node)
		if err == nil {
			err = w.compare(ctx, node, s)
		}
		lacking := false
		if err == nil {
			err = w.save(ctx, func(b *book) { lacking = !b.Dismissed && b.lacksSome(s.account) })
		}
		if lacking {
			return pruned{ErrNeedsArchive}
		}
		return err
	})
	if errors.Is(err, errSilent) {
		return 0, fmt.Errorf("nothing was waived; ask again, or leave that node out: %w", err)
	} else if err != nil && !errors.Is(err, ErrNeedsArchive) {
		return 0, err
	}
	err = w.client.persist(ctx, func(node string) (err error) {
		waived, err = w.waive(ctx, node)
		return err
	})
	return waived, err
}

// waive moves the register's horizon to the present. It takes the count of what came before from one proof.
func (k *keeper) waive(ctx context.Context, node string) (waived uint64, err error) {
	from, err := k.client.accountSight(ctx, node, k.payer)
	if err != nil {
		return 0, err
	}
	recent := map[chain.OrderRecord]bool{}
	t := tableReading{Client: k.client, node: node, payer: k.payer, since: from.second, take: func(records []record) error {
		for _, r := range records {
			if r.Key != chain.ConversionKey {
				recent[r.OrderRecord] = true
			}
		}
		return k.save(ctx, func(b *book) { b.addRecords(records) })
	}}
	s, err := t.readPart(ctx, chain.AllOrders)
	if err != nil {
		return 0, err
	} else if !s.account.TakesOrders() {
		return 0, halt(errors.New("nothing was waived, since the key can still pay by nonce; it converts when it is first asked to pay an order"))
	}
	behind := false
	err = k.save(ctx, func(b *book) {
		if behind = from.second < b.Through; behind {
			return
		}
		h, before := b.reaching(from.second), s.account.Sent()-uint64(len(recent))
		if waived = before - b.uncounted(s.account) - h.Counted; waived > 0 {
			h = horizon{from.second, before, from.second}
		}
		if nonces, _ := b.used(s.account); !b.Dismissed {
			waived += nonces - min(b.compared+uint64(len(b.accounted)), nonces)
		}
		b.Dismissed = true
		b.write(page{horizon: h})
	})
	if behind {
		return 0, errors.New("it is behind what the wallet's book has seen")
	}
	return waived, err
}
