package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

const (
	// headersInProof reaches a block's tip unless a carry or a lapse of proofs lies between.
	headersInProof = 8
	// headersAtOnce is about 90 KB.
	headersAtOnce = 256
	mostWalks     = 64
)

// walks keeps the checked ancestors of each tip, so that all the payments of a carry share one download.
// They are kept by tip, since a batch that one fork holds may be missing from the next.
type walks struct {
	mu    sync.Mutex
	byTip map[chain.BatchRef]*walk
}

type walk struct {
	// turn is held while the walk is read or extended.
	turn chan struct{}
	// ids are of the tip and its ancestors, newest first.
	ids    []chain.Hash
	length atomic.Int64
}

func (ws *walks) from(tip chain.BatchRef) *walk {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byTip[tip] == nil {
		if len(ws.byTip) == mostWalks { // the shortest is the cheapest to fetch again
			delete(ws.byTip, slices.MinFunc(slices.Collect(maps.Keys(ws.byTip)), func(a, b chain.BatchRef) int {
				return cmp.Compare(ws.byTip[a].length.Load(), ws.byTip[b].length.Load())
			}))
		}
		ws.byTip[tip] = &walk{turn: make(chan struct{}, 1), ids: []chain.Hash{tip.ID}}
	}
	return ws.byTip[tip]
}

// checkAncestor returns nil if a batch leads to a later tip. A node gets one stay for it, and the next goes on from there.
func (c *Client) checkAncestor(ctx context.Context, node string, batch, tip chain.BatchRef) error {
	w, depth := c.walks.from(tip), tip.Seq-batch.Seq
	step := func() (done bool, err error) {
		select {
		case w.turn <- struct{}{}:
			defer func() { <-w.turn }()
		case <-ctx.Done():
			return true, ctx.Err()
		}
		if have := uint64(len(w.ids)) - 1; have < depth {
			headers, err := c.headers(ctx, node, chain.BatchRef{ID: w.ids[have], Seq: tip.Seq - have}, int(min(depth-have, headersAtOnce)))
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
	for end := time.Now().Add(c.longestStay(ctx)); time.Now().Before(end); {
		if done, err := step(); done {
			return err
		}
	}
	return errors.New("the headers up to its block's tip are still being fetched")
}

// headers returns at least one and at most so many checked headers, of a batch and its ancestors.
func (c *Client) headers(ctx context.Context, node string, newest chain.BatchRef, count int) ([]chain.BatchHeader, error) {
	var page api.Headers
	if err := c.call(ctx, fmt.Sprintf("%s/v1/batches/%s/headers?limit=%d", node, newest.ID, count), 0, nil, &page); err != nil {
		return nil, fmt.Errorf("the headers from batch %d down: %w", newest.Seq, plain(err)) // a node that lacks them has not denied the payment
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

// firstAnchored returns the first block that the anchor accepted at or past both a height and a batch's seq.
func (c *Client) firstAnchored(ctx context.Context, height chain.Height, seq uint64) (*chain.Header, error) {
	entry, err := c.firstProof(ctx, height, seq)
	if err != nil {
		return nil, err
	}
	return entry.Proof, nil
}

func (c *Client) leadsTo(ctx context.Context, batch, tip chain.BatchRef) bool {
	return !batch.ID.IsZero() && batch.Seq <= tip.Seq && c.sweep(ctx, func(node string) error { return c.checkAncestor(ctx, node, batch, tip) }) == nil
}
