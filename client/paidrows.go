package client

import (
	"context"
	"fmt"
	"net/url"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

// PaidRows counts the rows that a part of a payroll's line has paid. It signs nothing.
func (c *Client) PaidRows(ctx context.Context, part Part) (map[tx.Transfer]int, error) {
	return c.paidRows(ctx, part.order, part.record)
}

func (c *Client) paidRows(ctx context.Context, order *subject, record tx.Order) (map[tx.Transfer]int, error) {
	steps := &paidSteps{client: c, order: &order.envelope, record: record, found: map[int][]tx.Transfer{}}
	if record.Terms == order.terms {
		for number, step := range order.steps {
			steps.add(number, len(order.steps), step.Transfers)
		}
	}
	if _, err := nodes.Persist(ctx, c.nodes, steps.search); err != nil {
		return nil, err
	}
	paid := map[tx.Transfer]int{}
	for _, transfers := range steps.found {
		for _, row := range transfers {
			paid[row]++
		}
	}
	return paid, nil
}

// paidSteps gathers what a payroll has paid. The record's terms commit to every step, so no node is believed.
type paidSteps struct {
	client *Client
	order  *tx.Envelope
	record tx.Order

	mu    sync.Mutex
	found map[int][]tx.Transfer
	// of is how many steps the payroll has, once one is found.
	of int
}

func (p *paidSteps) add(number, of int, transfers []tx.Transfer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.record.State == tx.Done || p.record.Steps.Has(number) {
		p.found[number], p.of = transfers, of
	}
}

func (p *paidSteps) areWhole() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.record.State == tx.Done {
		return p.of > 0 && len(p.found) == p.of
	}
	return len(p.found) == p.record.Steps.Len()
}

func (p *paidSteps) search(ctx context.Context, turn *nodes.Turn) (whole bool, err error) {
	return p.client.searchSent(ctx, turn, p.order.Payer.Account, p.areWhole, func(t *tx.Signed) {
		if t.Envelope().Terms() == p.record.Terms {
			p.add(t.Step(), t.Envelope().Steps, t.Transfers())
		}
	})
}

// searchSent shows see one node's list of a payer's transactions, from the newest and several at once, until it has found what it seeks.
func (c *Client) searchSent(ctx context.Context, turn *nodes.Turn, payer chain.Key, found func() bool, see func(*tx.Signed)) (bool, error) {
	for page := (api.Postings{More: true}); !found(); {
		if !page.More {
			return false, nodes.Pruned{Cause: fmt.Errorf("can't tell which rows have paid: %w", ErrNeedsArchive)}
		}
		list := fmt.Sprintf("%s/v1/accounts/%s/postings?order=newest&limit=%d&cursor=%s", turn.Node, payer, nodes.CallsAtOnce, url.QueryEscape(page.Next))
		page = api.Postings{}
		if err := c.nodes.Call(ctx, list, 0, nil, &page); err != nil && !nodes.Lacks(err) {
			return false, nodes.Plain(err)
		}
		var fetching errgroup.Group
		for _, row := range page.Postings[:min(len(page.Postings), nodes.CallsAtOnce)] {
			fetching.Go(func() error {
				t, err := c.transactionAt(ctx, turn.Node, row.Posting.Transaction)
				if err == nil {
					see(t)
				} else if nodes.Lacks(err) {
					return nil
				}
				return nodes.Plain(err)
			})
		}
		if err := fetching.Wait(); err != nil && !found() {
			return false, err
		}
	}
	return true, nil
}
