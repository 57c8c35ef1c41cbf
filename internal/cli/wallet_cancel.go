package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"harbor.example/kestrel/client"
)

type walletCancelCommand struct {
	Orders   []string `arg:"" optional:"" sep:"none" help:"The orders' IDs, as 'wallet pending' lists them."`
	Name     string   `help:"Cancel the rows of this payroll that have not paid, with any orders that are given too."`
	Placed   *moment  `placeholder:"TIME" help:"The date that they were given with --placed, if that was on another device."`
	Proposal string   `type:"path" placeholder:"FILE" help:"Cancel the order of this proposal, whoever has signed it."`
	signerFlags
}

// A cancel is one order's or payroll's.
type cancel struct {
	*note
	isPayroll bool
	state     client.State
	paidRows  int
	err       error
}

// cancelTally sums up a cancel. Open orders may still pay.
type cancelTally struct {
	Cancelled int                     `json:"cancelled"`
	Paid      int                     `json:"paid"`
	Open      int                     `json:"open"`
	Orders    map[string]client.State `json:"orders"`
	// PaidRows adds up those of each shownOrder.
	PaidRows int `json:"paid_rows,omitempty"`
}

func (c *walletCancelCommand) Run(ctx context.Context) error {
	if c.Proposal != "" {
		return c.cancelProposal(ctx)
	} else if len(c.Orders) == 0 && c.Name == "" {
		return errors.New("give orders' IDs, a payroll's --name, or both; 'kestrel wallet pending' lists them")
	} else if c.Unsigned != "" && len(c.Orders)+min(len(c.Name), 1) > 1 {
		return errors.New("a proposal cancels one order, so give only one with --unsigned")
	}
	return c.usePayer(ctx, true, func(ctx context.Context, p *payer) error {
		ids := slices.Clone(c.Orders)
		if c.Name != "" {
			ids = append(ids, c.Name)
		}
		cancels := make([]cancel, len(ids))
		for i, id := range ids {
			n, err := c.find(ctx, p, id, i == len(c.Orders))
			if err != nil {
				return fmt.Errorf("nothing was cancelled: %w", err)
			}
			cancels[i] = cancel{note: n, isPayroll: i == len(c.Orders) || n.Rows != nil}
		}
		var racing sync.WaitGroup
		for i := range cancels {
			racing.Go(func() { cancels[i].run(ctx, p) })
		}
		racing.Wait()
		return c.report(p, cancels)
	})
}

// find refuses an ID that may be mistyped, since its cancel would stop nothing and seem to have worked. One that a wallet made has a checksum.
func (c *walletCancelCommand) find(ctx context.Context, p *payer, id string, isPayroll bool) (*note, error) {
	n, noted, err := p.noteOf(id, c.Placed)
	if err != nil || noted || c.NoRecord || (c.Placed != nil && !isPayroll) || !client.DateOfID(id).IsZero() {
		return n, err
	}
	outcome, err := p.nodes.Show(ctx, p.Address(), client.Order{Key: id})
	if err == nil && outcome.State == client.Unpaid {
		err = fmt.Errorf("neither this wallet nor the ledger has %q; see 'kestrel wallet pending'. If it was given to another device, add its --placed, or else --no-record", n.ID)
	}
	return n, err
}

func (c *cancel) run(ctx context.Context, p *payer) {
	if c.isPayroll {
		outcome, err := p.CancelPayroll(ctx, client.Payroll{Name: c.ID, Placed: c.Placed})
		c.state, c.err = outcome.State, err
	} else {
		outcome, err := p.CancelOrder(ctx, client.Order{Key: c.ID, Placed: c.Placed})
		c.state, c.err = outcome.State, err
	}
	if c.err == nil {
		c.paidRows, c.err = p.rowsBeforeCancel(ctx, c.note, c.state)
	}
	if errors.Is(c.err, client.ErrKeyReused) {
		c.state = refused
	} else if c.err != nil {
		c.state = unseen
	}
}

func (c *walletCancelCommand) report(p *payer, cancels []cancel) (err error) {
	t, rows := cancelTally{Orders: map[string]client.State{}}, newTable()
	for _, o := range cancels {
		words := stateWords[o.state]
		switch t.Orders[o.ID], err = o.state, errors.Join(err, o.err); {
		case o.state == client.Paid:
			t.Paid, words = t.Paid+1, "PAID, so not cancelled"
		case o.state == refused:
			words = "not cancelled: its ID has another date, or none"
		case o.state == unseen && isOver(o.err):
			words = "not cancelled: it is an earlier release's"
		case o.state == unseen:
			t.Open, words = t.Open+1, "not cancelled yet: it may pay"
		case o.paidRows > 0:
			t.Cancelled, t.PaidRows, words = t.Cancelled+1, t.PaidRows+o.paidRows, cancelledAfter(o.paidRows)
		default:
			t.Cancelled++
		}
		rows.add(o.ID+placedFlag(o.Placed), words)
	}
	if c.JSON {
		err = errors.Join(err, printJSON(t))
	} else {
		err = errors.Join(err, rows.Flush())
	}
	for _, o := range cancels {
		if o.path != "" && o.err == nil {
			err = errors.Join(err, p.record.close(o.note, o.state == client.Paid || o.paidRows > 0))
		}
	}
	switch {
	case t.Open > 0:
		return errors.Join(err, fmt.Errorf("%s may still pay; run the same command again", counted(t.Open, "order")))
	case t.Paid > 0:
		return errors.Join(err, fmt.Errorf("too late for %s, which paid", counted(t.Paid, "order")))
	case t.PaidRows > 0:
		return errors.Join(err, errors.New("too late for the rows that paid"))
	}
	return err
}
