package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

type walletIDCommand struct {
	JSON bool `help:"Print JSON."`
}

func (c *walletIDCommand) Run() error {
	if c.JSON {
		return printJSON(map[string]string{"id": client.NewID()})
	}
	_, err := fmt.Println(client.NewID())
	return err
}

// orderFlags name an order, for pay and withdraw.
type orderFlags struct {
	ID     *string `help:"The order's ID: one from 'wallet id', or your own, such as an invoice's. The same --id, with the same --placed or none, never pays twice."`
	Placed *moment `placeholder:"TIME" help:"The date of an order with your own --id, or of a payroll, such as 2027-01-31T09:00:00Z. Every repeat must give the same."`
	AsRead bool    `help:"Accept a new payee with no checksum, since every digit has been checked, or a file that has two readings, as the preview reads it."`
	signerFlags
}

type walletPayCommand struct {
	To        *keys.Payee      `arg:"" optional:"" help:"The payee's address: 64 hex digits."`
	Amount    *number          `arg:"" optional:"" help:"Whole units, such as 2500 or 2,500. The chain's fee comes on top."`
	Reference *reference       `placeholder:"N" help:"A number for the payee, such as your customer number at an exchange, or 64 hex digits."`
	Wait      *client.Firmness `enum:"committed,final" placeholder:"STATUS" help:"The outcome to wait for: final (the default), or committed, which a reset can still undo. A payroll always waits for final."`
	File      string           `type:"path" placeholder:"CSV" help:"Pay each row of a file with the columns to, amount and, if wanted, reference. Run again, it pays nobody twice."`
	payrollFlags
	orderFlags
}

// signingTimeout keeps a chain that is down from taking the whole default wait to say so.
const signingTimeout = 40 * time.Second

func (c *walletPayCommand) Run(ctx context.Context) error {
	switch {
	case c.File != "" && (c.To != nil || c.Reference != nil || c.ID != nil):
		return errors.New("--file takes no payee, amount, --reference or --id")
	case c.File != "":
		run := payrollRun{path: c.File, placed: given(c.Placed).Time, asRead: c.AsRead, payrollFlags: c.payrollFlags, signerFlags: &c.signerFlags}
		return run.start(ctx, run.pay)
	case c.Amount == nil:
		return errors.New("give a payee and an amount, or --file")
	case !reflect.ValueOf(c.payrollFlags).IsZero():
		return errors.New("--name, --dry-run and a payroll's other flags go only with --file")
	}
	return c.carryOut(ctx, singleOrder{
		command: "pay", to: c.To, transfer: tx.Transfer{Amount: uint64(*c.Amount), Reference: tx.Reference(given(c.Reference))},
		place: func(ctx context.Context, p *payer, order client.Order, transfer tx.Transfer) (client.Outcome, error) {
			order.Transfers = []tx.Transfer{transfer}
			return p.Pay(ctx, order, *cmp.Or(c.Wait, new(client.Final)))
		},
		report: func(_ context.Context, _ *payer, _ chain.Key, shown shownOutcome) error {
			return c.reportOutcome(shown)
		},
	})
}

// A singleOrder is what a command is to pay or withdraw, and how.
type singleOrder struct {
	command string
	to      *keys.Payee
	// transfer lacks its payee.
	transfer tx.Transfer
	place    func(context.Context, *payer, client.Order, tx.Transfer) (client.Outcome, error)
	report   func(ctx context.Context, p *payer, to chain.Key, shown shownOutcome) error
}

func (f *orderFlags) carryOut(ctx context.Context, s singleOrder) error {
	if f.ID != nil && strings.TrimSpace(*f.ID) == "" {
		return errors.New("--id is empty")
	} else if f.ID == nil && f.Placed != nil {
		return errors.New("--placed needs an --id, by which a repeat is known")
	} else if f.ID == nil && f.Unsigned != "" { // only an order with no date can be proposed again
		f.ID = new("proposal-" + strings.ToLower(rand.Text()))
	}
	return f.usePayer(ctx, true, func(ctx context.Context, p *payer) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		patience := cmp.Or(f.Timeout, signingTimeout)
		unsigned := time.AfterFunc(patience, func() { cancel(fmt.Errorf("gave up at %s", patience)) })
		defer unsigned.Stop()
		return f.send(ctx, p, s, func() { unsigned.Stop() })
	})
}

// send calls underWay once the chain has answered.
func (f *orderFlags) send(ctx context.Context, p *payer, s singleOrder, underWay func()) (err error) {
	s.transfer.To, err = s.to.Key(func(address chain.Key) (bool, error) {
		if f.AsRead {
			return true, nil
		}
		return p.nodes.HasAccount(ctx, address)
	})
	if err != nil {
		return fmt.Errorf("this run has sent nothing: %w", adviseOnPayee(err))
	} else if err := f.checkNoTestWallet(s.transfer.To, f.AsRead); err != nil {
		return err
	}
	paid := s.transfer
	if s.command == "withdraw" {
		paid.To = chain.ExitOf(paid.To)
	}
	n, untold := &note{ID: given(f.ID), Placed: given(f.Placed).Time, Transfer: &paid}, p.untold(s.command, s.transfer.To, paid)
	defer func() { untold.release() }()
	if f.ID == nil {
		if n.ID, err = untold.takeUp(ctx); err != nil {
			return err
		} else if n.ID != "" {
			fmt.Fprintf(os.Stderr, "Going on with order %q, whose command was cut short. For a second payment, run this again once it has ended.\n", n.ID)
		}
	}
	p.Placing = func(made string) error { n.ID = made; return untold.mark(made) }
	return p.deliver(delivery{
		note: n, isUntold: f.ID == nil, underWay: underWay,
		place: func() (client.Outcome, error) {
			return s.place(ctx, p, client.Order{Key: n.ID, Placed: n.Placed}, s.transfer)
		},
		report: func(shown shownOutcome) error { return s.report(ctx, p, s.transfer.To, shown) },
	})
}
