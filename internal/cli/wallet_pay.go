package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
)

type walletPayCommand struct {
	To        *keys.Payee      `arg:"" optional:"" help:"The payee's address: 64 hex digits."`
	Amount    *number          `arg:"" optional:"" help:"Whole units, such as 2500 or 2,500. The chain's fee comes on top."`
	Reference *number          `placeholder:"N" help:"A number for the payee, such as your customer number at an exchange."`
	Wait      *client.Firmness `enum:"committed,final" placeholder:"STATUS" help:"The outcome to wait for: final (the default), or committed, which a reset can still undo."`
	ID        *string          `help:"A name for the order, such as an invoice's. The same --id, with the same --placed or none, never pays twice."`
	Placed    *moment          `placeholder:"TIME" help:"The order's or payroll's own date, such as 2027-01-31T09:00:00Z. It then needs no book, and any number of workers may repeat it. Another date makes another order."`
	Held      *client.Choice   `enum:"pay,skip" placeholder:"pay|skip" help:"If the key made an equal payment before it converted to orders: pay anyway, or count that one as a row's, or as that of the order whose salt it has."`
	File      string           `type:"path" placeholder:"CSV" help:"Pay each row of a file with the columns to, amount and, if wanted, reference. Run again, it pays nobody twice."`
	Expiry    time.Duration    `hidden:""`
	payrollFlags
	bookFlags
}

// signingTimeout keeps a chain that is down from taking the whole default wait to say so. One bad node can cost 30 s.
const signingTimeout = 40 * time.Second

func (c *walletPayCommand) Run(ctx context.Context) error {
	c.dated = c.Placed != nil
	switch {
	case c.File != "" && (c.To != nil || c.Reference != nil || c.ID != nil):
		return errors.New("--file takes no payee, amount, --reference or --id")
	case c.File != "":
		return c.payFile(ctx)
	case c.Amount == nil:
		return errors.New("give a payee and an amount, or --file")
	case !reflect.DeepEqual(c.payrollFlags, payrollFlags{AsRead: c.AsRead}):
		return errors.New("--name, --dry-run and a payroll's other flags go only with --file")
	}
	if err := c.checkName(); err != nil {
		return err
	}
	return c.useWallet(ctx, true, c.payOne)
}

func (c *walletPayCommand) checkName() error {
	switch {
	case c.ID != nil && strings.TrimSpace(*c.ID) == "":
		return errors.New("--id is empty")
	case c.ID == nil && c.Placed != nil:
		return errors.New("--placed needs an --id, by which a repeat is known")
	}
	return nil
}

func (c *walletPayCommand) firmness() client.Firmness {
	return *cmp.Or(c.Wait, new(client.Final))
}

// given returns a flag's value, or the zero value if it was left out.
func given[T any](flag *T) T { return *cmp.Or(flag, new(T)) }

func (c *walletPayCommand) payOne(ctx context.Context, nodes *client.Client, wallet *client.Wallet) error {
	return c.carryOut(ctx, nodes, wallet, orderKind{"pay", func(to chain.Key) chain.Key { return to }, func(ctx context.Context, order client.Order) (client.Outcome, error) {
		return wallet.Pay(ctx, order, c.firmness())
	}, func(_ chain.Key, outcome client.Outcome) error { return c.reportOutcome(outcome) }})
}

// An orderKind is how a command pays or withdraws an order, and how it then prints the outcome.
type orderKind struct {
	name string
	// account is the one that an order for an address pays.
	account func(to chain.Key) chain.Key
	place   func(context.Context, client.Order) (client.Outcome, error)
	report  func(to chain.Key, outcome client.Outcome) error
}

func (c *walletPayCommand) carryOut(ctx context.Context, nodes *client.Client, wallet *client.Wallet, kind orderKind) error {
	payer, err := c.public()
	if err != nil {
		return err
	}
	order, err := c.order(ctx, nodes, wallet)
	if err != nil {
		return fmt.Errorf("this run has sent nothing: %w", adviseOnPayee(err))
	}
	earlier := untoldIn(c.dir, nodes.ChainID(), payer, kind.name, order.To, order.Amount, order.Reference)
	defer earlier.release() //nolint:errcheck // the process is about to end
	if c.ID == nil {
		isEqual := func(e client.Entry) bool {
			return e.To == kind.account(order.To) && e.Amount == order.Amount && e.Reference == order.Reference
		}
		if order.Key, err = earlier.takeOver(ctx, wallet, isEqual); err != nil {
			return err
		} else if order.Key != "" {
			fmt.Fprintf(os.Stderr, "Going on with order %q, whose command was cut short. For a second payment, run this again once it has ended.\n", order.Key)
		}
	}
	outcome, err := c.place(ctx, nodes, wallet, order, kind, earlier)
	if err != nil {
		return err
	}
	signal.Ignore(syscall.SIGPIPE) // a reader that has seen enough must not leave the order untold
	if err = kind.report(order.To, outcome); errors.Is(err, errUnwritten) {
		return errors.Join(err, earlier.keep())
	}
	return errors.Join(err, earlier.tell(outcome.Key))
}

// order asks nobody about the payee of one that the book has, since that has been checked.
func (c *walletPayCommand) order(ctx context.Context, nodes *client.Client, wallet *client.Wallet) (order client.Order, err error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.Timeout, signingTimeout))
	defer cancel()
	order = client.Order{
		Key:    strings.TrimSpace(given(c.ID)), // no release of the command has signed padding, so there is none to forward
		Placed: given(c.Placed).Time, Amount: uint64(*c.Amount),
		Reference: uint64(given(c.Reference)), Expiry: c.Expiry, IfHeld: given(c.Held),
	}
	order.To, err = c.To.Key(func(address chain.Key) (bool, error) {
		if repeated, err := wallet.Has(ctx, order.Key); err != nil || repeated || c.AsRead {
			return true, err
		}
		return nodes.HasAccount(ctx, address)
	})
	return order, err
}

func (c *walletPayCommand) place(ctx context.Context, nodes *client.Client, wallet *client.Wallet, order client.Order, kind orderKind, earlier *untold) (client.Outcome, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := cmp.Or(c.Timeout, signingTimeout)
	gaveUp := fmt.Errorf("gave up at %s", patience)
	if order.Key == "" { // or else an earlier run may have sent it
		gaveUp = fmt.Errorf("nothing was sent: %w", gaveUp)
	}
	unsigned := time.AfterFunc(patience, func() { cancel(gaveUp) })
	defer unsigned.Stop()
	if repeated, err := wallet.Has(ctx, order.Key); err != nil {
		return client.Outcome{}, err
	} else if repeated {
		unsigned.Stop()
	}
	// The order is named before it leaves, so that even a run that is killed leaves the way to find out.
	name, converting := order.Key, wallet.Converting
	wallet.Placing = func(key string) {
		name = key
		if err := earlier.mark(key); err != nil {
			cancel(fmt.Errorf("nothing was sent: %w", err))
		}
	}
	wallet.Converting = func() { unsigned.Stop(); converting() }
	wallet.Sending = func(p *chain.Payment) {
		unsigned.Stop()
		fmt.Fprintf(os.Stderr, "Sending payment %s, as order %q.\n", p.ID(nodes.ChainID()), name)
	}
	outcome, err := kind.place(ctx, order)
	if err != nil {
		return outcome, c.advise(outcome, err)
	}
	if outcome.Earlier && outcome.Receipt.Status.Paid() {
		fmt.Fprintln(os.Stderr, "An earlier run made this payment, and it was not made again.")
	}
	return outcome, nil
}

const (
	adviseWaive = "To stop asking about such payments, see 'kestrel wallet waive --help'"
	// adviseArchive offers a date only for new debts, since an ID with a date is another order than that ID without.
	adviseArchive = "Name the wallet's latest book with --record, or an archive with --node. Don't pay it in another way if it may have been asked for before.\n" +
		"A debt that is new needs neither, if you give its date with --placed. " + adviseWaive
)

func (c *walletPayCommand) advise(outcome client.Outcome, err error) error {
	placed := ""
	if c.Placed != nil {
		placed = " --placed " + c.Placed.Format(time.RFC3339)
	}
	switch {
	case errors.Is(err, client.ErrHeld):
		return fmt.Errorf("%w\nThis run paid nothing. Only if no payment of that time was for this debt, add --held pay.\n%s", err, adviseWaive)
	case errors.Is(err, client.ErrNeedsArchive) && outcome.State == client.Recorded:
		return fmt.Errorf("%w\nNothing was sent. %s", err, adviseArchive)
	case errors.Is(err, client.ErrNeedsArchive):
		return fmt.Errorf("%w\nRun the same command with %s%s, and with an archive in --node. Don't pay it in another way", err, shellFlag("--id", outcome.Key), placed)
	case outcome.State == client.Sent || outcome.State == client.Cancelling:
		return fmt.Errorf("%w\nThe payment may still pay. To go on waiting, run the same command with %[2]s%[3]s, which pays at most once.\n"+
			"Without it, you could pay a second time. To stop it, run: kestrel wallet cancel%[3]s %[4]s", err, shellFlag("--id", outcome.Key), placed, shellOperand(outcome.Key))
	}
	return err
}
