package client

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

// ErrUnknown means that every node answered, and none has the payment. It may still have paid, in history that they lack.
var ErrUnknown = errors.New("no node knows the payment")

// Receipt returns a payment's present outcome. It asks node after node until one proves it.
func (c *Client) Receipt(ctx context.Context, id chain.Hash) (outcome Outcome, err error) {
	err = nodes.Retry(ctx, func() (err error) {
		outcome, err = c.receiptOnce(ctx, id)
		return err
	})
	return outcome, err
}

// receiptOnce asks each node at most once.
func (c *Client) receiptOnce(ctx context.Context, id chain.Hash) (outcome Outcome, err error) {
	var open saidReceipt
	var outdated Outcome
	var heard []string
	err = c.nodes.Sweep(ctx, func(node string) (err error) {
		if outcome, err = c.prove(ctx, node, id); nodes.HasCode(err, api.CodeNoProof) {
			var said saidReceipt
			if c.nodes.Call(ctx, node+"/v1/payments/"+id.String(), 0, nil, &said) == nil && isOpen(said.Status) {
				open = said
				heard = append(heard, node)
			}
		} else if nodes.Lacks(err) {
			heard = append(heard, node)
		} else if outcome.outdated {
			outdated = outcome
			return errors.New("it proves less than the anchor has accepted")
		}
		return err
	})
	switch partial, isPartial := errors.AsType[nodes.Gap](err); {
	case err != nil && outdated.outdated: // every node is a moment behind the anchor
		return outdated, nil
	case err != nil && open.Status != "" && c.nodes.Enough(heard):
		return Outcome{Receipt: chain.Receipt{ID: id, Status: open.Status}, WaitsForNonce: open.Nonce}, nil
	case isPartial:
		return outcome, fmt.Errorf("can't tell if it paid: %w from block %d on, and they keep nothing older (%w)", ErrUnknown, partial.First, err)
	case errors.Is(err, nodes.ErrRefused) && nodes.Lacks(err):
		return outcome, fmt.Errorf("%w (%w)", ErrUnknown, err)
	}
	return outcome, err
}

// saidReceipt is what a node says of a payment, without proof.
type saidReceipt struct {
	Status chain.Status `json:"status"`
	api.Waiting
}

func isOpen(s chain.Status) bool { return s == chain.StatusPending || s == chain.StatusReverted }

func proofURL(node string, id chain.Hash) string {
	return fmt.Sprintf("%s/v1/payments/%s/proof?headers=%d", node, id, trust.HeadersInProof)
}

// prove gets a proof from one node and checks it.
func (c *Client) prove(ctx context.Context, node string, id chain.Hash) (Outcome, error) {
	var p receiptproof.Proof
	if err := c.nodes.Call(ctx, proofURL(node, id), 0, nil, &p); err != nil {
		return Outcome{}, err
	}
	outcome, err := c.verify(ctx, node, &p, id)
	if err == nil && p.Payment.IsLead() {
		outcome.Transaction, err = c.transactionAt(ctx, node, id)
	}
	if err != nil {
		return Outcome{}, err
	}
	return outcome, nil
}

// transactionAt returns the transaction with an ID, which need not have entered.
func (c *Client) transactionAt(ctx context.Context, node string, id chain.Hash) (*tx.Signed, error) {
	var answer receiptproof.Transaction
	if err := c.nodes.Call(ctx, fmt.Sprintf("%s/v1/transactions/%s/proof?headers=1", node, id), 0, nil, &answer); err != nil {
		return nil, err
	}
	t, err := tx.Decode(c.ChainID(), answer.Bytes)
	if err == nil && t.ID() != id {
		return nil, errors.New("it gives the bytes of another transaction")
	}
	return t, err
}

// verify checks a node's proof, for which it may ask that node for more headers.
func (c *Client) verify(ctx context.Context, node string, p *receiptproof.Proof, id chain.Hash) (Outcome, error) {
	var terms *anchor.Terms
	if p.Certificate != nil {
		var err error
		if terms, err = c.trust.TermsFor(ctx, node, &p.Certificate.Header); err != nil {
			// Not wrapped: the anchor's refusal must not pass for the node's.
			return Outcome{}, errors.New("it has a certificate, but the anchor has not said that it still counts: " + err.Error())
		}
	}
	var verdict receiptproof.Verdict
	err := c.trust.CheckAnchored(ctx, p.Anchored, func(checker receiptproof.Checker) (err error) {
		verdict, err = checker.VerifyShort(p, id, terms, func(batch, tip chain.BatchRef) error { return c.trust.CheckAncestor(ctx, node, batch, tip) })
		return err
	})
	if err != nil {
		return Outcome{}, fmt.Errorf("its proof does not hold: %w", err)
	}
	c.trust.NoteProven(&verdict.Block, p.Anchored != nil)
	outcome := Outcome{
		Receipt: verdict.Receipt, Payment: &p.Payment, Block: &verdict.Block,
		outdated: verdict.Outdated, place: api.CursorAt(p.Batches[0].Ref(), verdict.Receipt.Index),
	}
	if p.Inclusion != nil {
		outcome.Rival, outcome.result = p.Inclusion.Rival, p.Inclusion.Result()
	}
	return outcome, nil
}
