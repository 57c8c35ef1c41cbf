package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

// The reasons why Rest refuses.
var (
	ErrNoOrder        = errors.New("no row of a payroll with that name has paid")
	ErrPayrollChanged = errors.New("the sheet has lost or changed a row that has paid")
)

const restSuffix = "/rest"

// Rest corrects a payroll. It takes the whole sheet as it should have been, cancels what has begun under that name, and returns
// the rows that have not paid as the payroll NAME/rest, for the caller to pay. There may be none.
// It is safe to repeat, also with a sheet that is corrected again, whose rest is NAME/rest/rest.
//
// It refuses a NAME under which no step has paid, since a slip in it would pay the whole sheet again. Cancel such a payroll, and choose a new name.
func (w *Wallet) Rest(ctx context.Context, p Payroll) (Payroll, error) {
	for p.Name = PlainID(p.Name); strings.HasSuffix(p.Name, restSuffix); {
		p.Name = PlainID(strings.TrimSuffix(p.Name, restSuffix))
	}
	for first := p.Name; ; p.Name += restSuffix {
		s, err := w.sheetOf(&p)
		if err != nil {
			return Payroll{}, err
		}
		found, err := w.client.show(ctx, s.name())
		switch {
		case err != nil:
			return Payroll{}, err
		case found.seen.oldSeries || found.record.State == tx.Old:
			return Payroll{}, fmt.Errorf("%w: %q", ErrOld, p.Name)
		case p.Name == first && found.record.Terms == tx.Terms{}:
			return Payroll{}, fmt.Errorf("%w: %q", ErrNoOrder, first)
		case found.State == Unpaid, found.State != Cancelled && found.record.Terms == s.terms:
			return p, nil
		}
		if p.Rows, err = w.endAndSubtract(ctx, s, p.Rows); err != nil {
			return Payroll{}, err
		}
	}
}

// endAndSubtract cancels a payroll, and takes the rows that it has paid out of others.
func (w *Wallet) endAndSubtract(ctx context.Context, s *sheet, rows []tx.Transfer) ([]tx.Transfer, error) {
	ended, err := w.cancel(ctx, s.name())
	if err != nil {
		return nil, err
	}
	paid, err := w.client.paidRows(ctx, s.subject, ended.record)
	if err != nil {
		return nil, err
	}
	rest := slices.DeleteFunc(slices.Clone(rows), func(row tx.Transfer) bool { paid[row]--; return paid[row] >= 0 })
	for row, missing := range paid {
		if missing > 0 {
			return nil, fmt.Errorf("%w: %q has paid %d to %s, and can pay no more; put that row back", ErrPayrollChanged, s.id, row.Amount, row.To)
		}
	}
	return rest, nil
}

// PaidRows proves a payroll's state, and counts the rows that it has paid. It signs nothing.
// It heeds no plain payment, so a name that an old order has taken is Cancelled, with no rows.
func (c *Client) PaidRows(ctx context.Context, payer chain.Key, name string) (State, map[tx.Transfer]int, error) {
	order, err := lasting(tx.Envelope{Chain: c.ChainID(), Payer: tx.Authority{Account: payer}}, name)
	if err != nil {
		return "", nil, err
	}
	view, err := c.Records(ctx, payer, order.envelope.Key())
	if err != nil {
		return "", nil, err
	}
	record, _ := view.Order(order.envelope.Key()) // Records has checked that it is covered
	paid, err := c.paidRows(ctx, order, record)
	return map[tx.State]State{tx.Unknown: Unpaid, tx.Open: Open, tx.Done: Paid, tx.Cancelled: Cancelled, tx.Old: Cancelled}[record.State], paid, err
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

// search reads one node's list of the payer's transactions, from the newest.
func (p *paidSteps) search(ctx context.Context, turn *nodes.Turn) (whole bool, err error) {
	for page := (api.Postings{More: true}); !p.areWhole(); {
		if !page.More {
			return false, nodes.Pruned{Cause: fmt.Errorf("can't tell which rows have paid: %w", ErrNeedsArchive)}
		}
		list := fmt.Sprintf("%s/v1/accounts/%s/postings?order=newest&limit=%d&cursor=%s", turn.Node, p.order.Payer.Account, nodes.CallsAtOnce, url.QueryEscape(page.Next))
		page = api.Postings{}
		if err := p.client.nodes.Call(ctx, list, 0, nil, &page); err != nil && !nodes.Lacks(err) {
			return false, nodes.Plain(err)
		}
		var fetching errgroup.Group
		for _, row := range page.Postings[:min(len(page.Postings), nodes.CallsAtOnce)] {
			fetching.Go(func() error { return p.fetch(ctx, turn.Node, row.Posting.Transaction) })
		}
		if err := fetching.Wait(); err != nil && !p.areWhole() {
			return false, err
		}
	}
	return true, nil
}

func (p *paidSteps) fetch(ctx context.Context, node string, id chain.Hash) error {
	t, err := p.client.transactionAt(ctx, node, id)
	if err == nil && t.Envelope().Terms() == p.record.Terms {
		p.add(t.Step(), t.Envelope().Steps, t.Transfers())
	} else if !nodes.Lacks(err) {
		return nodes.Plain(err)
	}
	return nil
}
