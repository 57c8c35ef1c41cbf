package client

import (
	"context"
	"crypto/sha256"
	"fmt"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
)

// A rawBody is an answer that is no JSON, and whose length is known.
type rawBody []byte

// checkBatches holds the rows against every batch from the anchored tip back to their time. Nothing
// less proves a lone node's list whole, since the chain commits to no account's list, and no node has a past balance.
func (g *gathering) checkBatches(ctx context.Context) error {
	for next := g.block.Tip; next.Seq > 0; {
		var headers []chain.BatchHeader
		if err := g.fromAny(ctx, func(node string) (err error) {
			headers, err = g.headers(ctx, node, next, int(min(next.Seq, headersAtOnce)))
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
	batch := chain.Batch{Body: make([]byte, int(header.Count)*chain.EntrySize)}
	err := g.fromAny(ctx, func(node string) error {
		err := g.call(ctx, fmt.Sprintf("%s/v1/batches/%s/body", node, header.ID()), 0, nil, rawBody(batch.Body))
		if err == nil && sha256.Sum256(batch.Body) != header.BodyHash {
			return chain.ErrWrongBody
		}
		return err
	})
	for i := 0; i < batch.Len() && err == nil; i++ {
		if p := batch.Payment(i); p.From == g.address || p.To == g.address {
			if _, listed := g.rows[p.ID(g.ChainID())]; !listed {
				return fmt.Errorf("%w: payment %s is in batch %d", errLeftOut, p.ID(g.ChainID()), header.Seq)
			}
		}
	}
	return err
}

func (g *gathering) fromAny(ctx context.Context, try func(node string) error) error {
	return retry(ctx, func() error { return g.sweep(ctx, try) })
}
