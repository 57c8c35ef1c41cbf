package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

type walletPayCommand struct {
	To        chain.Key       `arg:"" help:"The payee's address: 64 hex digits."`
	Amount    number          `arg:"" help:"Whole units, such as 2500 or 2,500. The chain's fee comes on top."`
	Reference number          `placeholder:"N" help:"A number for the payee, such as an exchange's deposit number."`
	Wait      client.Firmness `enum:"committed,final" default:"committed" help:"The outcome to wait for: committed or final."`
	Expiry    time.Duration   `default:"10m" help:"How long the payment may take to enter a block, at most 1h."`
	Nonce     *number         `placeholder:"N" help:"Use this nonce. Of all payments with one nonce, at most one pays."`
	walletFlags
	chainFlags
}

func (c *walletPayCommand) Run(ctx context.Context) error {
	key, err := c.key()
	if err != nil {
		return err
	}
	return c.use(ctx, true, func(ctx context.Context, nodes *client.Client) error {
		// A chain that is down should not take the whole wait to say so.
		signing, cancel := context.WithTimeoutCause(ctx, 10*time.Second, errors.New("nothing was sent: gave up at 10s"))
		defer cancel()
		p, err := nodes.Wallet(key).Sign(signing, client.Order{
			To: c.To, Amount: uint64(c.Amount), Reference: uint64(c.Reference), Expiry: c.Expiry, Nonce: (*uint64)(c.Nonce),
		})
		if err != nil {
			return err
		}
		// Said first, so that even a run that is killed leaves the way to find out.
		fmt.Fprintf(os.Stderr, "Sending payment %s with nonce %d.\n", p.ID(nodes.ChainID()), p.Nonce)
		outcome, err := nodes.Settle(ctx, p, c.Wait)
		if _, refused := errors.AsType[*client.Refusal](err); refused {
			return err
		} else if err != nil {
			return fmt.Errorf("%w\nThe payment may still pay. Ask with 'kestrel wallet receipt %s',\nor pay again with --nonce %d, so that at most one of the two pays",
				err, p.ID(nodes.ChainID()), p.Nonce)
		}
		if err := c.printOutcome(outcome); err != nil || outcome.Receipt.Status.Paid() {
			return err
		}
		return errors.New("the payment did not pay")
	})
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
		return c.printOutcome(outcome)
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
}

type shownBlock struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
}

func show(o client.Outcome) shownOutcome {
	r := o.Receipt
	shown := shownOutcome{ID: r.ID, Status: r.Status, Reason: r.Reason, Paid: r.Status.Paid(), CanChange: !r.Status.Settled(), Payment: o.Payment}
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
