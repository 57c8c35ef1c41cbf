package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

type walletPayCommand struct {
	To        *payee           `arg:"" optional:"" help:"The payee's address: 64 hex digits."`
	Amount    *number          `arg:"" optional:"" help:"Whole units, such as 2500 or 2,500. The chain's fee comes on top."`
	Reference *number          `placeholder:"N" help:"A number for the payee, such as an exchange's deposit number."`
	Wait      *client.Firmness `enum:"committed,final" placeholder:"STATUS" help:"The outcome to wait for: committed (the default) or final (the default with --file)."`
	Expiry    time.Duration    `help:"How long the payment may take to enter a block, at most 1h (default 20m). It gets from half of that to all of it."`
	ID        *string          `help:"A name for the order, such as an invoice's. The same --id never pays twice."`
	Held      *client.Choice   `enum:"pay,skip" placeholder:"pay|skip" help:"If the chain has an equal payment that the wallet's book lacks: pay anyway, or count that one as the order's."`
	Accept    string           `placeholder:"TOKEN" help:"With --held skip, the ID of the payment that was this order's. For a payroll, the token of the preview's list of what has paid the rows and what has not."`
	Nonce     *uint64          `placeholder:"N" help:"Use this nonce. Of all payments with one nonce, at most one pays."`
	File      string           `type:"path" placeholder:"CSV" help:"Pay each row of a file with the columns to, amount and, if wanted, reference. Run again, it pays nobody twice."`
	// shownToken is that of the last preview, which a yes at a terminal accepts.
	shownToken string
	payrollFlags
	bookFlags
}

// signingTimeout keeps a chain that is down from taking the whole default wait to say so.
const signingTimeout = 15 * time.Second

func (c *walletPayCommand) Run(ctx context.Context) error {
	switch {
	case c.File != "" && (c.To != nil || c.Reference != nil || c.Nonce != nil || c.ID != nil):
		return errors.New("--file takes no payee, amount, --reference, --nonce or --id")
	case c.File != "":
		return c.payFile(ctx)
	case c.Amount == nil:
		return errors.New("give a payee and an amount, or --file")
	case !reflect.ValueOf(c.payrollFlags).IsZero():
		return errors.New("--name, --dry-run and a payroll's other flags go only with --file")
	case c.ID != nil && strings.TrimSpace(*c.ID) == "":
		return errors.New("--id is empty")
	}
	return c.useWallet(ctx, true, c.payOne)
}

func (c *walletPayCommand) firmness(otherwise client.Firmness) client.Firmness {
	return *cmp.Or(c.Wait, &otherwise)
}

// given returns a flag's value, or the zero value if it was left out.
func given[T any](flag *T) T { return *cmp.Or(flag, new(T)) }

func (c *walletPayCommand) payOne(ctx context.Context, nodes *client.Client, wallet *client.Wallet) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := cmp.Or(c.Timeout, signingTimeout)
	gaveUp := fmt.Errorf("gave up at %s", patience)
	if c.ID == nil { // or else an earlier run may have sent it
		gaveUp = fmt.Errorf("nothing was sent: %w", gaveUp)
	}
	unsigned := time.AfterFunc(patience, func() { cancel(gaveUp) })
	defer unsigned.Stop()
	if err := c.To.check(ctx, nodes, wallet, strings.TrimSpace(given(c.ID))); err != nil {
		return err
	}
	pending, err := wallet.Pending(ctx)
	if err != nil {
		return err
	} else if slices.ContainsFunc(pending, func(e client.Entry) bool {
		return e.Key == strings.TrimSpace(given(c.ID)) && (e.State == client.Sent || e.State == client.Cancelling)
	}) {
		unsigned.Stop() // an earlier run signed it
	}
	wallet.Sending = func(p *chain.Payment) {
		unsigned.Stop()
		announce(ctx, nodes, wallet, p)
	}
	outcome, err := wallet.Pay(ctx, client.Order{
		Key: strings.TrimSpace(given(c.ID)), To: c.To.address, Amount: uint64(*c.Amount), Reference: uint64(given(c.Reference)),
		Expiry: c.Expiry, IfHeld: given(c.Held), Accept: strings.TrimSpace(c.Accept), Nonce: c.Nonce,
	}, c.firmness(client.Committed))
	switch {
	case err == nil:
		if outcome.Earlier && outcome.Receipt.Status.Paid() {
			fmt.Fprintln(os.Stderr, "An earlier run made this payment, and it was not made again.")
		}
		return c.reportOutcome(outcome)
	case errors.As(err, new(*client.HeldError)):
		return fmt.Errorf("%w\nNothing was sent. If one of those payments was this order's, add --held skip --accept ITS_ID.\n"+
			"Only if none was this order's, add --held pay", err)
	case errors.Is(err, client.ErrHeldUnheard):
		return fmt.Errorf("%w\nNothing was sent. Only if this order was never sent from elsewhere, add --held pay", err)
	case errors.Is(err, client.ErrHeld):
		return fmt.Errorf("%w\nNothing was sent. Only if this order was never sent from elsewhere, add --held pay.\n"+
			"To stop asking about payments that no node shows, see 'kestrel wallet waive --help'", err)
	case errors.Is(err, client.ErrNeedsArchive):
		return fmt.Errorf("%w\nRun the same command with --id %q, and with an archive in --node", err, outcome.Key)
	case errors.Is(err, client.ErrUnfinished) && outcome.State != client.Sent && outcome.State != client.Cancelling:
		return fmt.Errorf("%w\nNothing was sent", adviseUnfinished(err))
	case outcome.State == client.Sent || outcome.State == client.Cancelling:
		return fmt.Errorf("%w\nThe payment may still pay. To go on waiting, run the same command with --id %[2]q%s, which pays at most once.\n"+
			"Without it, you would pay a second time. To stop it, run 'kestrel wallet cancel %[2]q'", adviseUnfinished(err), outcome.Key, withoutNonce(c.Nonce))
	}
	return err
}

func withoutNonce(nonce *uint64) string {
	if nonce == nil {
		return ""
	}
	return " in place of --nonce"
}

// announce names a payment before it leaves, so that even a run that is killed leaves the way to find out.
func announce(ctx context.Context, nodes *client.Client, wallet *client.Wallet, p *chain.Payment) {
	pending, _ := wallet.Pending(ctx) // if the book can't be read, the payment's own error will say so
	var order string
	ahead := 0
	for _, e := range pending {
		switch {
		case e.State != client.Sent:
		case *e.Payment == *p:
			order = e.Key
		case e.Receipt == nil && !e.NonceUsed && e.Payment.Nonce < p.Nonce:
			ahead++
		}
	}
	fmt.Fprintf(os.Stderr, "Sending payment %s with nonce %d, as order %q.\n", p.ID(nodes.ChainID()), p.Nonce, order)
	if ahead > 0 {
		fmt.Fprintf(os.Stderr, "It follows %s that may have been sent, which it sends again if need be: see 'kestrel wallet pending'.\n", counted(ahead, "order"))
	}
}

func adviseUnfinished(err error) error {
	if errors.Is(err, client.ErrUnfinished) {
		return fmt.Errorf("%w\nRun that payroll again, stop it with 'kestrel wallet cancel --name NAME', or let those rows pay with 'kestrel wallet pending --wait'", err)
	}
	return err
}
