package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/client"
)

type walletCancelCommand struct {
	Orders   []string `arg:"" optional:"" sep:"none" help:"The orders' IDs, as 'wallet pending' lists them."`
	Name     string   `help:"Cancel the rows of this payroll and its corrections that have not paid, with any orders that are given too."`
	Placed   *moment  `placeholder:"TIME" help:"The date that they were given with --placed, if that was on another device."`
	Proposal string   `type:"path" placeholder:"FILE" help:"Cancel the order of this proposal, whoever has signed it."`
	signerFlags
}

// A cancel is one order's or payroll's.
type cancel struct {
	*note
	isPayroll bool
	shown     shownOrder
	err       error
}

// cancelTally sums up a cancel. Open orders may still pay.
type cancelTally struct {
	Cancelled int                     `json:"cancelled"`
	Paid      int                     `json:"paid"`
	Open      int                     `json:"open"`
	Orders    map[string]client.State `json:"orders"`
	// shownRows adds up those of the orders.
	shownRows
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
	asked := *n
	if isPayroll {
		asked.Placed = time.Time{}
	}
	outcome, err := p.look(ctx, &asked)
	if err == nil && outcome.State == client.Unpaid {
		err = fmt.Errorf("neither this wallet nor the ledger has %q; see 'kestrel wallet pending'. If it was given to another device, add its --placed, or else --no-record.\n"+
			"A payroll goes after --name with --no-record, and a checkout needs its link", n.ID)
	}
	return n, err
}

// run ends a payroll's whole line, also if only the ledger shows that the ID is a payroll's.
func (c *cancel) run(ctx context.Context, p *payer) {
	var outcome client.Outcome
	var line client.PayrollOutcome
	_, isKey := client.KeyIn(c.ID) // it says nothing of the payroll's name, also after --name
	if c.isPayroll = c.isPayroll && (!isKey || c.Rows != nil); !c.isPayroll {
		outcome, c.err = p.cancelOrder(ctx, c.note)
	}
	if c.isPayroll || (c.err == nil && rowsBeforeCancel(outcome) > 0 && !isKey) {
		line, c.err = p.CancelPayroll(ctx, client.Payroll{Name: c.ID, Placed: c.Placed})
		outcome = line.Order()
	}
	var untold error
	c.shown, untold = p.describe(ctx, c.note, outcome, c.err)
	c.shown.Corrections, c.err = line.Corrections, cmp.Or(c.err, untold)
}

func (c *walletCancelCommand) report(p *payer, cancels []cancel) (err error) {
	t, rows := cancelTally{Orders: map[string]client.State{}}, newTable()
	for _, o := range cancels {
		state, words := o.shown.State, o.shown.words()
		t.PaidRows, t.Corrections = t.PaidRows+o.shown.PaidRows, append(t.Corrections, o.shown.Corrections...)
		switch t.Orders[o.ID], err = state, errors.Join(err, o.err); {
		case state == client.Paid && o.isPayroll:
			t.Paid, words = t.Paid+1, "PAID, so not cancelled"+o.shown.correctionWords()+"; no correction can pay from now on"
		case state == client.Paid:
			t.Paid, words = t.Paid+1, "PAID, so not cancelled"
		case state == refused && o.err == nil:
			t.Paid, words = t.Paid+1, "not cancelled: other rows have paid under its name"
		case state == refused:
			words = "not cancelled: its ID has another date, or none"
		case state == unseen && isOver(o.err):
			words = "not cancelled: it is an earlier release's"
		case state == unseen:
			t.Open, words = t.Open+1, "not cancelled yet: it may pay"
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
			err = errors.Join(err, p.closeNote(o.note, o.shown))
		}
	}
	switch {
	case t.Open > 0:
		return errors.Join(err, fmt.Errorf("%s may still pay; run the same command again", counted(t.Open, "order")))
	case t.Paid > 0:
		return errors.Join(err, fmt.Errorf("too late for %s, which paid", counted(t.Paid, "order")))
	case t.PaidRows > 0 || len(t.Corrections) > 0:
		return errors.Join(err, errors.New("too late for the rows that paid"))
	}
	return err
}
