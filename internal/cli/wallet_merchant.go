package cli

import (
	"context"
	"errors"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// merchantFlags are those of a command that takes money under a grant that names its payee.
type merchantFlags struct {
	Amount    number        `arg:"" help:"Whole units. The fee counts against the grant too, unless you give a --sponsor."`
	ID        string        `required:"" help:"Your own ID for the debt, such as its invoice's. With one payer, the same --id never pays twice."`
	Reference *reference    `placeholder:"N" help:"A number for your own books, or 64 hex digits."`
	Payee     *keys.Address `placeholder:"ADDRESS" help:"The grant's payee, if that is not the key's address."`
	signerFlags
}

var errWhoseGrant = errors.New("say whose grant it is with --account, and give its name with --grant")

func (f *merchantFlags) take(ctx context.Context, how func(*client.Wallet, context.Context, client.Order, client.Firmness) (client.Outcome, error)) (err error) {
	if f.Account == nil || f.Grant == "" {
		return errWhoseGrant
	} else if client.PlainID(f.ID) == "" {
		return errors.New("--id is empty")
	} else if f.payee, err = f.address(f.Payee); err != nil {
		return err
	}
	n := &note{ID: f.ID, Transfer: &tx.Transfer{To: f.payee, Amount: uint64(f.Amount), Reference: tx.Reference(given(f.Reference))}}
	return f.usePayer(ctx, true, func(ctx context.Context, p *payer) error {
		place := func() (client.Outcome, error) { return how(p.Wallet, ctx, n.order(), client.Final) }
		return p.deliver(delivery{note: n, place: place, report: f.reportOutcome})
	})
}

type walletPullCommand struct{ merchantFlags }

func (c *walletPullCommand) Run(ctx context.Context) error { return c.take(ctx, (*client.Wallet).Pay) }

type walletCaptureCommand struct{ merchantFlags }

func (c *walletCaptureCommand) Run(ctx context.Context) error {
	return c.take(ctx, (*client.Wallet).Capture)
}

type walletReleaseCommand struct{ signerFlags }

func (c *walletReleaseCommand) Run(ctx context.Context) error {
	if c.Account == nil || c.Grant == "" {
		return errWhoseGrant
	}
	return c.endGrant(ctx, c.Grant)
}
