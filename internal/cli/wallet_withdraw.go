package cli

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

type walletWithdrawCommand struct {
	Amount    number      `arg:"" help:"Whole units, such as 2500 or 2,500. The chain's fee comes on top, and for the first withdrawal to an address any opening fee."`
	To        *keys.Payee `placeholder:"ADDRESS" help:"Whom the anchor is to pay, if not the wallet's own address."`
	Reference *number     `placeholder:"N" help:"A number for your own statement."`
	NoClaim   bool        `help:"Stop once it is final, and leave the claim for later."`
	Force     bool        `help:"Go through the anchor, if the validators won't take it. It needs an --id of your own."`
	UnusedID  bool        `help:"With --force, vouch that no earlier release's wallet has used the ID. A key that has not migrated needs that."`
	orderFlags
}

func (c *walletWithdrawCommand) Run(ctx context.Context) error {
	toOwnKey := c.To == nil
	if c.To == nil && c.Account != nil {
		return errors.New("give --to with --account, since the key of the account's address may no longer be yours")
	} else if c.To == nil {
		own, err := c.public()
		if err != nil {
			return err
		}
		c.To = new(keys.Payee)
		if err := c.To.UnmarshalText([]byte(keys.FormatAddress(own))); err != nil {
			return err
		}
	}
	short := uint64(given(c.Reference))
	if c.Force {
		return c.force(ctx, toOwnKey)
	}
	return c.carryOut(ctx, singleOrder{
		command: "withdraw", to: c.To, transfer: tx.Transfer{Amount: uint64(c.Amount), Reference: tx.ShortReference(short)},
		place: func(ctx context.Context, p *payer, order client.Order, transfer tx.Transfer) (client.Outcome, error) {
			if order.Amount, order.Reference = transfer.Amount, short; !toOwnKey { // the library checks who controls the default
				order.To = transfer.To
			}
			outcome, err := p.Withdraw(ctx, order)
			return outcome, adviseOnTo(err)
		},
		report: func(ctx context.Context, p *payer, to chain.Key, shown shownOutcome) error {
			return c.claim(ctx, p.nodes, to, shown)
		},
	})
}

func adviseOnTo(err error) error {
	if errors.Is(err, client.ErrNeedsTo) {
		return fmt.Errorf("%w; say with --to whom the anchor is to pay", err)
	}
	return err
}

func (c *walletWithdrawCommand) claim(ctx context.Context, nodes *client.Client, to chain.Key, outcome shownOutcome) error {
	if c.NoClaim {
		return c.reportOutcome(outcome)
	}
	return c.reportWithdrawal(ctx, nodes, to, outcome)
}

// reportWithdrawal has the anchor pay out one that has paid.
func (f *walletFlags) reportWithdrawal(ctx context.Context, nodes *client.Client, to chain.Key, outcome shownOutcome) error {
	if !outcome.Paid {
		return f.reportOutcome(outcome)
	}
	claimed, err := nodes.Claim(ctx, to)
	if err != nil {
		err = errors.Join(f.printOutcome(outcome), err)
	} else {
		err = errors.Join(f.printWithdrawal(outcome, claimed), heldBack(claimed))
	}
	if err != nil {
		return fmt.Errorf("%w\nThe withdrawal is final, so don't make it again. To have it paid out, run 'kestrel wallet claim %s'", err, to)
	}
	return nil
}

func (f *walletFlags) printWithdrawal(outcome shownOutcome, claimed api.Claimed) error {
	if !f.JSON {
		return errors.Join(f.printOutcome(outcome), f.printClaim(claimed))
	}
	return unwritten(printJSON(struct {
		shownOutcome
		Claim api.Claimed `json:"claim"`
	}{outcome, claimed}))
}

func (f *walletFlags) printClaim(c api.Claimed) error {
	switch {
	case f.JSON:
		return printJSON(c)
	case c.Paid > 0:
		fmt.Printf("The anchor has paid out %s to %s, as movement %d.\n", number(c.Paid), c.To, c.Movement)
	case c.Left == 0:
		fmt.Printf("Nothing is left to claim: the anchor has paid out every final withdrawal to %s.\n", c.To)
	}
	return nil
}

func heldBack(c api.Claimed) error {
	switch {
	case c.Left == 0:
		return nil
	case c.Reopens == 0:
		return fmt.Errorf("%s stays in the exit until the rule max_outflow is raised from 0", number(c.Left))
	}
	return fmt.Errorf("%s stays in the exit, since the hour's cap on the outflow is reached; there is room again at %s", number(c.Left), clockTime(c.Reopens))
}
