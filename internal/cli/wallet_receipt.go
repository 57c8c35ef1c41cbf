package cli

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/payments/wording"
	"harbor.example/kestrel/tx"
)

// reportOutcome prints an outcome, and fails unless it paid.
func (f *walletFlags) reportOutcome(o shownOutcome) error {
	if err := f.printOutcome(o); err != nil || o.Paid {
		return err
	} else if o.tookEffect {
		return errors.New("it is no payment")
	}
	return errors.New("the payment did not pay")
}

type walletReceiptCommand struct {
	ID   chain.Hash       `arg:"" help:"The ID of a payment or a transaction."`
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
		if outcome.Receipt.Status == chain.StatusFinal {
			if outcome.Receipt.Fee, err = nodes.FeeOf(ctx, outcome); err != nil {
				return err
			}
		}
		if c.Wait == nil {
			return c.printOutcome(show(outcome))
		}
		return c.reportOutcome(show(outcome))
	})
}

// shownOutcome is an outcome in JSON. Its flags spare a script from knowing all six statuses.
type shownOutcome struct {
	// ID is left out if an order's record is all the proof.
	ID     chain.Hash   `json:"id,omitzero"`
	Status chain.Status `json:"status"`
	Reason chain.Reason `json:"reason,omitempty"`
	// Paid is false for what pays nobody, such as a cancel or a hold, which Kind and Does then tell of.
	Paid bool `json:"paid"`
	wording.Deed
	// CanChange is false only for final and dropped.
	CanChange bool           `json:"can_change"`
	Payment   *chain.Payment `json:"payment,omitempty"`
	// Payer and Transfers say what was to be paid, by a plain Payment or by a transaction.
	Payer     *chain.Key    `json:"payer,omitempty"`
	Transfers []tx.Transfer `json:"transfers,omitempty"`
	// Fee is given only where it has been proven.
	Fee      uint64      `json:"fee,string,omitempty"`
	ProvenBy *shownBlock `json:"proven_by,omitempty"`
	// Order is the order's ID, and Earlier says that another run made its payment.
	Order   string `json:"order,omitempty"`
	Earlier bool   `json:"earlier,omitempty"`
	// WaitsForNonce is a node's word.
	WaitsForNonce *uint64 `json:"waits_for_nonce,omitempty"`

	// tookEffect says that it pays nobody, and is in a block.
	tookEffect bool
}

type shownBlock struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
}

func show(o client.Outcome) shownOutcome {
	r := o.Receipt
	shown := shownOutcome{
		ID: r.ID, Status: r.Status, Reason: r.Reason, Paid: r.Status.Paid(), CanChange: !r.Status.Settled(),
		Payment: o.Payment, Fee: r.Fee, Order: o.Key, Earlier: o.Earlier, WaitsForNonce: o.WaitsForNonce,
	}
	switch t, p := o.Transaction, o.Payment; {
	case t != nil:
		shown.Payment, shown.Payer, shown.Transfers = nil, new(t.Payer()), t.Transfers()
		shown.Deed = wording.OfTransaction(t)
	case p != nil:
		if shown.Deed = wording.OfEntry(p); p.Kind() != chain.KindSpare {
			shown.Payer = &p.From
		}
		if !shown.PaysNobody {
			shown.Transfers = []tx.Transfer{transferOf(p)}
		}
	}
	if shown.PaysNobody { // a plain cancel works even if it can't pay its fee
		shown.Paid, shown.tookEffect = false, shown.Paid || r.Status == chain.StatusFailed || r.Reason == chain.ReasonInsufficientFunds
	}
	if o.Block != nil {
		shown.ProvenBy = &shownBlock{o.Block.Fork, o.Block.Height, o.Block.Hash()}
	}
	return shown
}

// transferOf gives a transaction's transfer its whole reference.
func transferOf(p *chain.Payment) tx.Transfer {
	if paid, isTransfer := tx.ReadTransfer(p); isTransfer {
		return paid.Transfer
	}
	return tx.Transfer{To: p.To, Amount: p.Amount, Reference: tx.ShortReference(p.Reference)}
}

// Only what can never change is in capitals.
var statusWords = map[chain.Status]struct{ label, meaning string }{
	chain.StatusPending:   {"pending", "A node says that it holds the payment. Nothing is promised yet."},
	chain.StatusCommitted: {"committed (reversible)", "Paid, but not anchored: a reset could still undo it."},
	chain.StatusFailed:    {"failed (reversible)", "Did not pay, since the balance was short. After a reset it could still pay."},
	chain.StatusReverted:  {"reverted", "A node says that a reset discarded its block. It is being re-included; don't pay again."},
	chain.StatusFinal:     {"FINAL", "Paid and anchored. Nothing can undo it."},
	chain.StatusDropped:   {"DROPPED", "Did not pay, and never can."},
}

// effectWords take their place for what pays nobody, by whether it can change.
var effectWords = map[bool]struct{ label, meaning string }{
	true:  {"committed (reversible)", "No payment. It is in effect, but not anchored: a reset could still undo it."},
	false: {"FINAL", "No payment. It is in effect and anchored, and nothing can undo it."},
}

// errUnwritten says that not even a payment's status reached the reader.
var errUnwritten = errors.New("the outcome could not be printed")

func unwritten(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errUnwritten, err)
}

func (f *walletFlags) printOutcome(o shownOutcome) error {
	if f.JSON {
		return unwritten(printJSON(o))
	}
	said := statusWords[o.Status]
	if o.tookEffect {
		said = effectWords[o.CanChange]
	}
	if _, err := fmt.Printf("%s\n%s\n", said.label, said.meaning); err != nil {
		return unwritten(err)
	}
	rows := newTable()
	if o.Kind != "" {
		rows.add("  kind", o.Kind)
	}
	for _, line := range o.Does[min(len(o.Transfers), len(o.Does)):] { // the transfers have rows of their own
		rows.add("  does", line)
	}
	if o.Reason != "" && !o.tookEffect {
		rows.add("  reason", o.Reason)
	}
	if o.WaitsForNonce != nil {
		rows.add("  waits for", fmt.Sprintf("a payment with nonce %d", *o.WaitsForNonce))
	}
	if !o.ID.IsZero() {
		rows.add("  id", o.ID)
	}
	if o.Payer != nil {
		rows.add("  from", o.Payer)
	}
	for _, t := range o.Transfers {
		rows.add("  to", t.To)
		rows.add("  amount", number(t.Amount))
		rows.add("  reference", reference(t.Reference).inWords())
	}
	if o.Fee > 0 {
		rows.add("  fee", number(o.Fee))
	}
	if o.Sponsor != nil {
		rows.add("  fee paid by", o.Sponsor)
	}
	if o.Order != "" {
		rows.add("  order", o.Order)
	}
	if o.ProvenBy != nil {
		signer := "a quorum's certificate for"
		if o.Status.Settled() {
			signer = "the anchor's signature on"
		}
		rows.add("  proven by", fmt.Sprintf("%s block %d of fork %d", signer, o.ProvenBy.Height, o.ProvenBy.Fork))
	}
	return rows.Flush()
}
