package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/client"
)

type walletCancelCommand struct {
	Orders    []string `arg:"" optional:"" sep:"none" help:"The orders' IDs, as 'wallet pending' lists them."`
	Name      string   `help:"Cancel the rows of this payroll that have not paid, with any orders that are given too."`
	Placed    *moment  `placeholder:"TIME" help:"The date that they were given with --placed. The book then need not know them."`
	Elsewhere bool     `help:"They have no date, and were given to another device, so the book need not know them."`
	bookFlags
}

// cancelTally sums up a cancel. Open orders may still pay.
type cancelTally struct {
	Cancelled int                     `json:"cancelled"`
	Paid      int                     `json:"paid"`
	Open      int                     `json:"open"`
	Orders    map[string]client.State `json:"orders"`
}

func (c *walletCancelCommand) Run(ctx context.Context) error {
	if len(c.Orders) == 0 && c.Name == "" {
		return errors.New("give orders' IDs, a payroll's --name, or both; 'kestrel wallet pending' lists them")
	}
	for i := range c.Orders { // no release of the command has signed padding, so there is none to void
		c.Orders[i] = strings.TrimSpace(c.Orders[i])
	}
	c.dated = c.Placed != nil
	return c.useWallet(ctx, true, func(ctx context.Context, _ *client.Client, wallet *client.Wallet) error {
		placed, err := c.payrollDate(ctx, wallet)
		if err != nil {
			return err
		}
		var singles, rows []client.Outcome
		var cancels errgroup.Group // each is racing its payments
		cancels.Go(func() (err error) {
			singles, err = c.cancelOrders(ctx, wallet)
			return err
		})
		cancels.Go(func() (err error) {
			if c.Name != "" {
				rows, err = wallet.CancelPayroll(ctx, c.Name, placed)
			}
			return err
		})
		err = cancels.Wait()
		if errors.Is(err, client.ErrKeyReused) {
			err = fmt.Errorf("%w\nTo cancel another of that name, add --record with a new folder", err)
		}
		if errors.Is(err, client.ErrNoOrder) {
			err = fmt.Errorf("%w\nIf it was given to another device, add its --placed, or else --elsewhere", err)
		}
		if errors.Is(err, client.ErrHeld) {
			return fmt.Errorf("%w\nIt can pay no more, but it may have paid before. 'kestrel wallet history' shows the key's payments", err)
		}
		if singles == nil && rows == nil {
			return err
		}
		return c.report(singles, rows, err)
	})
}

// payrollDate takes the book's, unless a flag gives one. It refuses a slip in a name, which would stop nothing and seem to have worked.
func (c *walletCancelCommand) payrollDate(ctx context.Context, wallet *client.Wallet) (placed time.Time, err error) {
	if c.Name == "" || c.Placed != nil || c.Elsewhere {
		return given(c.Placed).Time, nil
	}
	rows, err := wallet.Rows(ctx, c.Name)
	if err == nil && rows == nil {
		err = fmt.Errorf("the book has no payroll %q; see 'kestrel wallet pending'. If it was given to another device, add its --placed, or else --elsewhere", c.Name)
	} else if err == nil && rows[0].Placed != 0 {
		placed = time.Unix(int64(rows[0].Placed), 0)
	}
	return placed, err
}

func (c *walletCancelCommand) cancelOrders(ctx context.Context, wallet *client.Wallet) ([]client.Outcome, error) {
	if len(c.Orders) == 0 {
		return nil, nil
	} else if c.Placed == nil && !c.Elsewhere {
		return wallet.Cancel(ctx, c.Orders...)
	}
	outcomes := make([]client.Outcome, len(c.Orders))
	var cancels errgroup.Group
	for i, id := range c.Orders {
		cancels.Go(func() (err error) {
			outcomes[i], err = wallet.CancelOrder(ctx, client.Order{Key: id, Placed: given(c.Placed).Time})
			return err
		})
	}
	err := cancels.Wait()
	return slices.DeleteFunc(outcomes, func(o client.Outcome) bool { return o.Key == "" }), err
}

func (c *walletCancelCommand) report(singles, rows []client.Outcome, err error) error {
	t := cancelTally{Orders: map[string]client.State{}}
	for _, o := range slices.Concat(singles, rows) {
		if t.Orders[o.Key] = o.State; o.PaidAs != "" {
			t.Orders[o.Key] = client.Paid
		}
	}
	for _, state := range t.Orders {
		switch {
		case state == client.Paid || state == client.Unverified:
			t.Paid++
		case state.Closed():
			t.Cancelled++
		default:
			t.Open++
		}
	}
	switch err = errors.Join(c.print(t, singles, len(rows) > 0, err == nil), err); {
	case t.Open > 0:
		return errors.Join(err, fmt.Errorf("%s may still pay; run the same command again", counted(t.Open, "order")))
	case t.Paid > 0:
		return errors.Join(err, fmt.Errorf("too late for %s, which paid", counted(t.Paid, "order")))
	}
	return err
}

func (c *walletCancelCommand) print(t cancelTally, singles []client.Outcome, hasRows, done bool) error {
	if c.JSON {
		return printJSON(t)
	}
	rows := newTable()
	for _, o := range singles {
		words := stateWords[t.Orders[o.Key]]
		if o.PaidAs != "" {
			words += ": " + o.PaidAs
		}
		rows.add(o.Key, words)
	}
	if hasRows {
		rows.add("CANCELLED", number(t.Cancelled))
		rows.add("PAID before the cancel", number(t.Paid))
		rows.add("may still pay", number(t.Open))
	} else if c.Name != "" && done {
		rows.add(c.Name, "STOPPED; to see which rows had paid, run its sheet with --cancelled skip")
	}
	if c.Placed != nil {
		rows.add("with the date", c.Placed.Format(time.RFC3339)+"; what has another date, or none, is not cancelled")
	} else if c.Elsewhere {
		rows.add("with no date", "what was given a --placed is not cancelled")
	}
	return rows.Flush()
}
