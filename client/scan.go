package client

import (
	"context"
	"crypto/sha256"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
)

// Scan finds an account's anchored payments between two cursors, so that no node can leave one out. It downloads all the chain's
// batches of that span, newest first, and gives take a page for each. To go on after an error, pass the last Next as through.
// It includes the whole of each cursor's own batch, unless after is that batch's end. An empty after is the chain's start.
func (c *Client) Scan(ctx context.Context, account chain.Key, after, through string, take func(Page) error) error {
	return c.scan(ctx, Query{Account: account}.lists, period{}, after, through, take)
}

// ScanDeposits is Scan for what Subscribe gives.
func (c *Client) ScanDeposits(ctx context.Context, list *Watchlist, after, through string, take func(Page) error) error {
	return c.scan(ctx, list.lists, period{}, after, through, take)
}

// A sieve picks entries of a batch, by the payment and whether it paid.
type sieve func(p *chain.Payment, paid bool) bool

// lists leaves out a failed payment to the account, as nodes do, since anyone can send one for free.
func (q Query) lists(p *chain.Payment, paid bool) bool {
	return q.wants(p) && (paid || p.From == q.Account)
}

func (c *Client) scan(ctx context.Context, wanted sieve, dated period, after, through string, take func(Page) error) error {
	first, isFirst := api.ParseCursor(after)
	last, isLast := api.ParseCursor(through)
	if (!isFirst && after != "") || !isLast {
		return api.Refuse(api.CodeBadRequest, "%.60q and %.60q are not both cursors that a node gave out", after, through)
	}
	terms, err := c.trust.FreshTerms(ctx, 0)
	if err != nil {
		return nodes.Plain(err)
	} else if terms.Checkpoint.Tip.Seq < last.Seq {
		return fmt.Errorf("batch %d is not anchored", last.Seq)
	}
	var headers []chain.BatchHeader
	for next := c.trust.FirstTip(ctx, last.Seq, terms.Checkpoint.Tip); next.Seq > 0 && api.EndOf(next).Compare(first) > 0; headers = headers[1:] {
		var page Page
		err := c.nodes.Sweep(ctx, func(node string) (err error) {
			if len(headers) == 0 {
				headers, err = c.trust.Headers(ctx, node, next, int(min(max(next.Seq-first.Seq, 1), trust.HeadersAtOnce)))
			}
			if err == nil && next.Seq <= last.Seq && dated.has(headers[0].Time) {
				page.Outcomes, err = c.outcomesIn(ctx, node, &headers[0], wanted)
			}
			return err
		})
		if err == nil && next.Seq <= last.Seq {
			page.Next = api.EndOf(headers[0].ParentRef()).String()
			err = take(page)
		}
		if err != nil {
			return fmt.Errorf("batch %d: %w", next.Seq, err)
		} else if headers[0].Time < dated.since {
			break
		}
		next = headers[0].ParentRef()
	}
	return nil
}

// FinalCursor returns the end of what is final, on the anchor's own word.
func (c *Client) FinalCursor(ctx context.Context) (string, error) {
	terms, err := c.trust.FreshTerms(ctx, 0)
	if err != nil {
		return "", nodes.Plain(err)
	}
	return api.EndOf(terms.Checkpoint.Tip).String(), nil
}

func (c *Client) outcomesIn(ctx context.Context, node string, header *chain.BatchHeader, wanted sieve) ([]Outcome, error) {
	rows, err := c.paymentsIn(ctx, node, header, wanted)
	if err != nil {
		return nil, err
	}
	return c.proveRows(ctx, node, Final, func(p *chain.Payment) bool { return wanted(p, true) }, rows, c.rows, proofsAtOnce)
}

// paymentsIn downloads a batch, and returns its wanted payments with their IDs and places.
func (c *Client) paymentsIn(ctx context.Context, node string, header *chain.BatchHeader, wanted sieve) (rows []api.AccountPayment, err error) {
	if header.Count == 0 {
		return nil, nil
	}
	batch, err := c.batchAt(ctx, node, header)
	if err != nil {
		return nil, err
	}
	id := header.ID()
	for i := range batch.Len() {
		if p := batch.Payment(i); wanted(&p, batch.Paid(i)) {
			rows = append(rows, api.AccountPayment{Payment: p, Receipt: chain.Receipt{ID: p.ID(c.ChainID()), Batch: id, Index: uint32(i)}})
		}
	}
	return rows, nil
}

func (c *Client) batchAt(ctx context.Context, node string, header *chain.BatchHeader) (*chain.Batch, error) {
	batch := &chain.Batch{Header: *header, Body: make([]byte, int(header.Count)*chain.EntrySize)}
	if err := c.nodes.Call(ctx, fmt.Sprintf("%s/v1/batches/%s/body", node, header.ID()), 0, nil, nodes.RawBody(batch.Body)); err != nil {
		return nil, err
	} else if sha256.Sum256(batch.Body) != header.BodyHash {
		return nil, chain.ErrWrongBody
	}
	return batch, nil
}
