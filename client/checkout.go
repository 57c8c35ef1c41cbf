package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

const (
	// shopClockSlack is how far a payee's clock may be ahead of the chain's.
	shopClockSlack = 10 * time.Minute
	awaitEvery     = 100 * time.Millisecond
)

// PayRequest is Pay for a request. Show its Words first. A repeat has the first outcome, even after the request has expired.
func (w *Wallet) PayRequest(ctx context.Context, r *Request, want Firmness) (Outcome, error) {
	s, err := w.client.subjectOf(r, w.base)
	if err != nil {
		return Outcome{}, err
	} else if err := want.check(); err != nil {
		return Outcome{}, err
	}
	e := w.errand(s, s.steps)
	e.want = want
	return e.carryOut(ctx)
}

func (c *Client) subjectOf(r *Request, base tx.Envelope) (*subject, error) {
	order, err := r.Order()
	if err != nil {
		return nil, err
	} else if r.Chain != c.ChainID() {
		return nil, fmt.Errorf("the request is for the chain %.12s, and this is %.12s", r.Chain, c.ChainID())
	}
	s, err := lasting(base, order.Key)
	if err != nil {
		return nil, err
	}
	s.closes, _ = secondOf(r.Expires) // Order has checked it
	return s, s.setSteps(tx.PayrollSteps(order.Transfers))
}

// AwaitRequest waits until somebody has paid a request in full, with all its shares, and that is final.
// The outcome has the first transaction that did. It reads all of the payee's payments since the request was made,
// so a busy shop should Subscribe once, and ask Pays of each payment.
func (c *Client) AwaitRequest(ctx context.Context, r *Request) (Outcome, error) {
	if _, err := c.subjectOf(r, tx.Envelope{Payer: tx.Authority{Account: r.To}}); err != nil {
		return Outcome{}, err
	}
	q := Query{Account: r.To, FinalOnly: true, Since: chain.TimeOf(r.Made.Add(-shopClockSlack)), Limit: 1000}
	for first := true; ; first = false {
		page, err := c.History(ctx, q)
		if err != nil {
			return Outcome{}, fmt.Errorf("the request is not known to be paid: %w", err)
		}
		for _, deposit := range page.Outcomes {
			if paid, err := c.Pays(ctx, deposit, r); err != nil || paid.State == Paid {
				return paid, err
			}
		}
		if first && !c.ReachesBack(ctx, page, q.Since) {
			return Outcome{}, fmt.Errorf("can't tell whether the request was paid before block %d: %w", page.FromHeight, ErrNeedsArchive)
		}
		if q.Cursor = page.Next; !page.More {
			nodes.Pause(ctx, awaitEvery)
		}
	}
}

// Pays says whether one of the payee's final payments is a request's. The State is Paid if so, and otherwise Unpaid.
// It checks the whole transaction, since a payer could leave the shares out, or have paid another request with the same reference.
func (c *Client) Pays(ctx context.Context, deposit Outcome, r *Request) (Outcome, error) {
	unpaid := Outcome{Key: r.ID, State: Unpaid}
	order, err := r.Order()
	if err != nil || deposit.Payment == nil || deposit.Receipt.Status != chain.StatusFinal {
		return unpaid, err
	}
	paid, isTransfer := tx.ReadTransfer(deposit.Payment)
	if !isTransfer || paid.Payer == r.To || paid.Transfer != order.Transfers[0] {
		return unpaid, nil
	}
	whole, err := c.Wait(ctx, paid.Transaction, Final)
	if err != nil {
		return unpaid, err
	}
	rows, _ := tx.SortRows(order.Transfers)
	if t := whole.Transaction; t == nil || !whole.Receipt.Status.Paid() || t.Envelope().ID != tx.HashID(order.Key) || !slices.Equal(t.Transfers(), rows) {
		return unpaid, nil
	}
	whole.Key, whole.State, whole.Payment = r.ID, Paid, nil
	return whole, nil
}
