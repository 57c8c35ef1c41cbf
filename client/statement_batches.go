package client

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
	"harbor.example/kestrel/tx"
)

// checkBatches holds the rows against every batch from the anchored tip back to their time. Nothing
// less proves a lone node's list whole, since the chain commits to no account's list, and no node has a past balance.
func (g *gathering) checkBatches(ctx context.Context) error {
	return g.eachBatch(ctx, g.since, g.checkBatch)
}

// feesSince adds up the fees that the account has been paid from a time on. No node lists those.
func (g *gathering) feesSince(ctx context.Context, since chain.Time, book *chain.RuleBook) (uint64, error) {
	var sum atomic.Uint64
	err := g.eachBatch(ctx, since, func(ctx context.Context, header *chain.BatchHeader) error {
		rules := book.At(header.Seq)
		if !rules.PaysFeesTo(g.address) {
			return nil
		}
		return g.fromAny(ctx, func(node string) error {
			batch, err := g.batchAt(ctx, node, header)
			if err != nil {
				return err
			}
			for i := range batch.Len() {
				entry := batch.Payment(i)
				posting, _ := tx.ReadPosting(&entry)
				sum.Add(rules.ChargeOf(&entry, batch.Result(i)) + posting.Fee)
			}
			return nil
		})
	})
	return sum.Load(), err
}

// eachBatch visits those that hold anything, several at once, from the anchored tip back to a time.
func (g *gathering) eachBatch(ctx context.Context, since chain.Time, visit func(context.Context, *chain.BatchHeader) error) error {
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
			if header.Time < since {
				return bodies.Wait()
			}
			if next = header.ParentRef(); header.Count > 0 {
				bodies.Go(func() error { return visit(reading, &header) })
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
		rows, err = g.paymentsIn(ctx, node, header, func(p *chain.Payment, paid bool) bool {
			return Query{Account: g.address}.lists(p, paid) || Query{Account: g.address, postings: true}.wants(p)
		})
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
