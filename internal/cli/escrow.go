package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/keys"
)

type depositCommand struct {
	To        keys.Payee    `arg:"" help:"The account to credit: 64 hex digits."`
	Amount    number        `arg:"" help:"Whole units, such as 2500 or 2,500."`
	ID        string        `required:"" help:"A name for the transfer, which becomes public. The same --id is never credited twice."`
	Placed    *moment       `placeholder:"TIME" help:"The transfer's own date, such as 2027-01-31T09:00:00Z, and the same in each repeat. Give it unless your IDs rise, since the anchor forgets old ones."`
	Reference number        `placeholder:"N" help:"A number for the payee, as a payment has."`
	Timeout   time.Duration `default:"1m" help:"When to give up."`
	JSON      bool          `help:"Print JSON."`
	payeeFlags
	operatorAccess
}

func (c *depositCommand) Run(ctx context.Context) error {
	to, err := c.keyOf(ctx, c.To, c.Anchor)
	if err != nil {
		return fmt.Errorf("this run has sent nothing: %w", err)
	}
	deposit := api.Deposit{ID: strings.TrimSpace(c.ID), To: to, Amount: uint64(c.Amount), Reference: uint64(c.Reference)}
	if c.Placed != nil {
		deposit.Placed = uint64(c.Placed.Unix())
	}
	if err := deposit.Movement().Check(); err != nil {
		return err
	}
	done, err := c.send(ctx, deposit)
	if err != nil {
		return printable(err)
	}
	if c.JSON {
		return printJSON(done)
	}
	fmt.Printf("Deposit %q is confirmed, and credits %s to %s once.\nFor its proof: kestrel wallet receipt %s --wait final\n",
		done.ID, number(done.Amount), keys.FormatAddress(done.To), done.Payment)
	return nil
}

func (c *depositCommand) send(ctx context.Context, deposit api.Deposit) (api.Deposited, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	anchor := reachAnchor(ctx, c.Anchor)
	defer anchor.Close()
	var cause error
	for {
		done, err := anchor.Deposit(ctx, c.Token, deposit)
		if refusal, refused := errors.AsType[*api.Error](err); err == nil || (refused && !refusal.Temporary()) {
			return done, err
		}
		if cause == nil || ctx.Err() == nil { // a try that was cut short says less
			cause = err
		}
		if wait.For(ctx, time.Second/2) != nil {
			return done, fmt.Errorf("%w\nThe deposit may yet be credited. Run the same command again, with the same --id", cause)
		}
	}
}

type escrowCommand struct {
	JSON bool `help:"Print JSON."`
	chainFlags
}

// shownEscrow has no Ledger if only the anchor was named.
type shownEscrow struct {
	api.Escrow
	Ledger *chain.Supply `json:"ledger,omitempty"`
}

func (c *escrowCommand) Run(ctx context.Context) error {
	if c.Anchor != "" && c.Devnet == "" && len(c.Node) == 0 {
		anchor := reachAnchor(ctx, c.Anchor)
		defer anchor.Close()
		books, err := anchor.Escrow(ctx)
		if err != nil {
			return printable(err)
		}
		return c.print(shownEscrow{Escrow: books})
	}
	return c.use(ctx, false, func(ctx context.Context, nodes *client.Client) error {
		books, err := nodes.Escrow(ctx)
		if err != nil {
			return err
		} else if books.Closed != nil { // no node need be left
			return c.print(shownEscrow{Escrow: books})
		}
		supply, err := nodes.Supply(ctx)
		if err != nil {
			return err
		}
		books, err = nodes.Escrow(ctx)
		if err != nil {
			return err
		}
		return c.print(shownEscrow{books, &supply})
	})
}

func (c *escrowCommand) print(e shownEscrow) error {
	switch {
	case c.JSON:
		return printJSON(e)
	case e.Settled == 0:
		fmt.Println("The escrow has not opened. It does so a few seconds after the rule escrow becomes true; see 'kestrel rules'.")
		return nil
	case e.Closed != nil:
		fmt.Printf("The chain has closed at block %d, since %s. Each account is paid once, by 'kestrel wallet claim'.\n", e.Closed.Block.Height, e.Closed.Cause.Meaning())
		rows := newTable()
		rows.add("at the closing", number(e.Closed.Balance))
		rows.add("paid out since", number(e.PaidOut))
		rows.add("left", number(e.Closed.Balance-e.PaidOut))
		return rows.Flush()
	case !e.On:
		fmt.Println("The rule escrow is false, so the anchor takes no deposit or claim.")
	}
	rows := newTable()
	rows.add("opening", number(e.Opening))
	rows.add("deposited", sheet.Grouped(e.Deposited))
	rows.add("claimed", sheet.Grouped(e.Claimed))
	rows.add("balance", number(e.Supply.Total))
	rows.add("movements", fmt.Sprintf("%s confirmed, and %s more waiting", number(e.Supply.Movements), number(e.Unconfirmed)))
	rows.add("may leave now", fmt.Sprintf("%s of %s an hour", number(e.OutflowRoom), number(e.MaxOutflow)))
	addStandstill(rows, e.Standstill)
	if floor := e.Floor; floor.Placed > 0 {
		rows.add("forgotten up to", time.Unix(int64(floor.Placed), 0).UTC().Format(time.RFC3339))
	} else if floor.ID != "" {
		rows.add("forgotten up to", strconv.Quote(floor.ID))
	}
	if l := e.Ledger; l != nil && l.Movements > 0 {
		rows.add("final ledger", fmt.Sprintf("%s after %s, proven, which agrees", number(l.Total), count(l.Movements, "movement")))
	} else if l == nil {
		rows.add("final ledger", "not compared; give --genesis and --node to prove it")
	}
	return rows.Flush()
}

func addStandstill(rows table, s api.Standstill) {
	if s.LastedMS > 0 {
		rows.add("closes in", fmt.Sprintf("%s, since %s", (time.Duration(s.LeftMS)*time.Millisecond).Round(time.Second), s.Cause.Meaning()))
	}
}
