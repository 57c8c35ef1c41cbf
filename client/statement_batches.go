package client

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
)

// checkBatches holds the rows against every batch from the anchored tip back to their time. Nothing
// less proves a lone node's list whole, since the chain commits to no account's list, and no node has a past balance.
func (g *gathering) checkBatches(ctx context.Context) error {
	for next := g.block.Tip; next.Seq > 0; {
		var headers []chain.BatchHeader
		if err := g.fromAny(ctx, func(node string) (err error) {
			headers, err = g.trust.Headers(ctx, node, next, int(min(next.Seq, trust.HeadersAtOnce)))
			return err
		}); err != nil {
			return err
		}
		bodies, reading := errgroup.WithContext(ctx)
		bodies.SetLimit(proofsAtOnce)
		for _, header := range headers {
			if header.Time < g.since {
				return bodies.Wait()
			}
			if next = header.ParentRef(); header.Count > 0 {
				bodies.Go(func() error { return g.checkBatch(reading, &header) })
			}
		}
		if err := bodies.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (g *gathering) checkBatch(ctx context.Context, header *chain.BatchHeader) error {
	var rows []api.AccountPayment
	err := g.fromAny(ctx, func(node string) (err error) {
		rows, err = g.paymentsIn(ctx, node, header, Query{Account: g.address}.lists)
		return err
	})
	for i := range rows {
		id := rows[i].Receipt.ID
		if _, listed := g.rows[id]; !listed {
			return fmt.Errorf("%w: payment %s is in batch %d", errLeftOut, id, header.Seq)
		}
	}
	return err
}

func (g *gathering) fromAny(ctx context.Context, try func(node string) error) error {
	return nodes.Retry(ctx, func() error { return g.nodes.Sweep(ctx, try) })
}
