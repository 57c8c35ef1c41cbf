package trust

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// CheckAncestor returns nil if a batch leads to a later tip. A node gets one stay for it, and the next goes on from there.
func (c *Checker) CheckAncestor(ctx context.Context, node string, batch, tip chain.BatchRef) error {
	w := c.walks.from(tip)
	for end := time.Now().Add(c.nodes.LongestStay(ctx)); time.Now().Before(end); {
		if done, err := c.step(ctx, node, w, batch, tip); done {
			return err
		}
	}
	return errors.New("the headers up to its block's tip are still being fetched")
}

// step extends a walk by one page of headers, if it does not reach the batch yet.
func (c *Checker) step(ctx context.Context, node string, w *walk, batch, tip chain.BatchRef) (done bool, err error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return true, ctx.Err()
	}
	depth := tip.Seq - batch.Seq
	if have := uint64(len(w.ids)) - 1; have < depth {
		headers, err := c.Headers(ctx, node, chain.BatchRef{ID: w.ids[have], Seq: tip.Seq - have}, int(min(depth-have, HeadersAtOnce)))
		for i := range headers {
			w.ids = append(w.ids, headers[i].Parent)
		}
		w.length.Store(int64(len(w.ids)))
		if err != nil || uint64(len(w.ids)) <= depth {
			return err != nil, err
		}
	}
	if w.ids[depth] != batch.ID {
		return true, receiptproof.ErrNotAncestor
	}
	return true, nil
}

// Headers returns at least one and at most so many checked headers, of a batch and its ancestors.
func (c *Checker) Headers(ctx context.Context, node string, newest chain.BatchRef, count int) ([]chain.BatchHeader, error) {
	var page api.Headers
	if err := c.nodes.Call(ctx, fmt.Sprintf("%s/v1/batches/%s/headers?limit=%d", node, newest.ID, count), 0, nil, &page); err != nil {
		return nil, fmt.Errorf("the headers from batch %d down: %w", newest.Seq, nodes.Plain(err)) // a node that lacks them has not denied the payment
	}
	if len(page.Headers) == 0 || len(page.Headers) > count {
		return nil, fmt.Errorf("it gave %d headers for %d", len(page.Headers), count)
	}
	for i := range page.Headers {
		if page.Headers[i].Ref() != newest {
			return nil, receiptproof.ErrNotAncestor
		}
		newest = page.Headers[i].ParentRef()
	}
	return page.Headers, nil
}

func (c *Checker) LeadsTo(ctx context.Context, batch, tip chain.BatchRef) bool {
	return !batch.ID.IsZero() && batch.Seq <= tip.Seq && c.nodes.Sweep(ctx, func(node string) error { return c.CheckAncestor(ctx, node, batch, tip) }) == nil
}
