package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
)

type walletPayCommand struct {
	To        *payee           `arg:"" optional:"" help:"The payee's address: 64 hex digits."`
	Amount    *number          `arg:"" optional:"" help:"Whole units, such as 2500 or 2,500. The chain's fee comes on top."`
	Reference *number          `placeholder:"N" help:"A number for the payee, such as an exchange's deposit number."`
	Wait      *client.Firmness `enum:"committed,final" placeholder:"STATUS" help:"The outcome to wait for: committed (the default) or final (the default with --file)."`
	Expiry    time.Duration    `help:"How long the payment may take to enter a block, at most 1h (default: 10m to 20m)."`
	Nonce     *uint64          `placeholder:"N" help:"Use this nonce. Of all payments with one nonce, at most one pays."`
	File      string           `type:"path" placeholder:"CSV" help:"Pay each row of a file with the columns to, amount and, if wanted, reference. Run again, it pays nobody twice."`
	Name      string           `help:"The name of the file's payroll (default: the file's). A new name pays every row anew."`
	Record    string           `type:"path" env:"KESTREL_RECORD" placeholder:"DIR" help:"Where the wallet records what it signs (default: wallet-record, beside the key file)."`
	walletFlags
	chainFlags
}

// A payee is an address that is checked for slips, since money sent to a mistyped one is gone.
type payee chain.Key

func (p *payee) UnmarshalText(text []byte) error {
	address, err := keys.ParseAddress(string(text))
	*p = payee(address)
	return err
}

// signingTimeout keeps a chain that is down from taking the whole wait to say so.
const signingTimeout = 15 * time.Second

func (c *walletPayCommand) Run(ctx context.Context) error {
	switch {
	case c.File != "" && (c.To != nil || c.Reference != nil || c.Nonce != nil):
		return errors.New("--file takes no payee, amount, --reference or --nonce")
	case c.File != "":
		return c.payFile(ctx)
	case c.Amount == nil || c.Name != "":
		return errors.New("give a payee and an amount, or --file; only a file takes a --name")
	}
	return c.useWallet(ctx, c.payOne)
}

func (c *walletPayCommand) firmness(otherwise client.Firmness) client.Firmness {
	return *cmp.Or(c.Wait, &otherwise)
}

func (c *walletPayCommand) useWallet(ctx context.Context, run func(context.Context, *client.Client, *client.Wallet) error) error {
	key, err := c.key()
	if err != nil {
		return err
	}
	keyPath, err := filepath.EvalSymlinks(c.Key) // every link to a key leads to one record
	if err != nil {
		return err
	}
	return c.use(ctx, true, func(ctx context.Context, nodes *client.Client) error {
		wallet, err := nodes.OpenWallet(key, cmp.Or(c.Record, filepath.Join(filepath.Dir(keyPath), "wallet-record")))
		if err != nil {
			return fmt.Errorf("%w; name another with --record", err)
		}
		return run(ctx, nodes, wallet)
	})
}

func (c *walletPayCommand) payOne(ctx context.Context, nodes *client.Client, wallet *client.Wallet) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	unsigned := time.AfterFunc(signingTimeout, func() { cancel(fmt.Errorf("nothing was sent: gave up at %s", signingTimeout)) })
	defer unsigned.Stop()
	wallet.Sending = func(p *chain.Payment) {
		unsigned.Stop()
		// Said first, so that even a run that is killed leaves the way to find out.
		fmt.Fprintf(os.Stderr, "Sending payment %s with nonce %d.\n", p.ID(nodes.ChainID()), p.Nonce)
	}
	outcome, err := wallet.Pay(ctx, client.Order{
		To: chain.Key(*c.To), Amount: uint64(*c.Amount), Reference: uint64(*cmp.Or(c.Reference, new(number))), Expiry: c.Expiry, Nonce: c.Nonce,
	}, c.firmness(client.Committed))
	switch _, refused := errors.AsType[*client.Refusal](err); {
	case err == nil:
		return c.reportOutcome(outcome)
	case refused || outcome.Payment == nil:
		return err
	}
	return fmt.Errorf("%w\nThe payment may still pay. To go on waiting, run the same command with --nonce %d,\nwhich pays at most once. Without it, you would pay a second time",
		err, outcome.Payment.Nonce)
}

// reportOutcome prints an outcome, and fails unless it paid.
func (f *walletFlags) reportOutcome(o client.Outcome) error {
	if err := f.printOutcome(o); err != nil || o.Receipt.Status.Paid() {
		return err
	}
	return errors.New("the payment did not pay")
}

type walletReceiptCommand struct {
	ID   chain.Hash       `arg:"" help:"The payment's ID."`
	Wait *client.Firmness `enum:"committed,final" placeholder:"STATUS" help:"Wait until the outcome is committed or final."`
	walletFlags
	chainFlags
}

func (c *walletReceiptCommand) Run(ctx context.Context) error {
	return c.use(ctx, c.Wait != nil, func(ctx context.Context, nodes *client.Client) (err error) {
		var outcome client.Outcome
		if c.Wait != nil {
			outcome, err = nodes.Wait(ctx, c.ID, *c.Wait)
		} else {
			outcome, err = nodes.Receipt(ctx, c.ID)
		}
		if err != nil {
			return err
		}
		if c.Wait == nil {
			return c.printOutcome(outcome)
		}
		return c.reportOutcome(outcome)
	})
}

// shownOutcome is an outcome in JSON. Its flags spare a script from knowing all six statuses.
type shownOutcome struct {
	ID     chain.Hash   `json:"id"`
	Status chain.Status `json:"status"`
	Reason chain.Reason `json:"reason,omitempty"`
	Paid   bool         `json:"paid"`
	// CanChange is false only for final and dropped.
	CanChange bool           `json:"can_change"`
	Payment   *chain.Payment `json:"payment,omitempty"`
	ProvenBy  *shownBlock    `json:"proven_by,omitempty"`
	// WaitsForNonce is a node's word.
	WaitsForNonce *uint64 `json:"waits_for_nonce,omitempty"`
}

type shownBlock struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
}

func show(o client.Outcome) shownOutcome {
	r := o.Receipt
	shown := shownOutcome{ID: r.ID, Status: r.Status, Reason: r.Reason, Paid: r.Status.Paid(), CanChange: !r.Status.Settled(), Payment: o.Payment, WaitsForNonce: o.WaitsForNonce}
	if o.Block != nil {
		shown.ProvenBy = &shownBlock{o.Block.Fork, o.Block.Height, o.Block.Hash()}
	}
	return shown
}

// Only what can never change is in capitals.
var statusWords = map[chain.Status]struct{ label, meaning string }{
	chain.StatusPending:   {"pending", "A node says that it holds the payment. Nothing is promised yet."},
	chain.StatusCommitted: {"committed (reversible)", "Paid, but not anchored: a reset could still undo it."},
	chain.StatusFailed:    {"failed (reversible)", "Did not pay, and used its nonce. After a reset it could still pay."},
	chain.StatusReverted:  {"reverted", "A node says that a reset discarded its block. It is being re-included; don't pay again."},
	chain.StatusFinal:     {"FINAL", "Paid and anchored. Nothing can undo it."},
	chain.StatusDropped:   {"DROPPED", "Did not pay, and never can."},
}

func (f *walletFlags) printOutcome(o client.Outcome) error {
	if f.JSON {
		return printJSON(show(o))
	}
	words := statusWords[o.Receipt.Status]
	fmt.Printf("%s\n%s\n", words.label, words.meaning)
	rows := newTable()
	if o.Receipt.Reason != "" {
		rows.add("  reason", o.Receipt.Reason)
	}
	if o.WaitsForNonce != nil {
		rows.add("  waits for", fmt.Sprintf("a payment with nonce %d", *o.WaitsForNonce))
	}
	rows.add("  id", o.Receipt.ID)
	if p := o.Payment; p != nil {
		rows.add("  from", p.From)
		rows.add("  to", p.To)
		rows.add("  amount", number(p.Amount))
		rows.add("  reference", p.Reference)
		signer := "a quorum's certificate for"
		if o.Receipt.Status.Settled() {
			signer = "the anchor's signature on"
		}
		rows.add("  proven by", fmt.Sprintf("%s block %d of fork %d", signer, o.Block.Height, o.Block.Fork))
	}
	return rows.Flush()
}
