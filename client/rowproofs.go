package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

// proofsAtOnce hides the round trips of a page's proofs without crowding the node.
const proofsAtOnce = 8

// A claim is a node's word that a payment has a place in a batch. Its proof goes to outcome.
type claim struct {
	receiptproof.Row
	payment *chain.Payment
	outcome *Outcome
}

// proveRows proves a page's rows, with one proof for those that share a batch. Their receipts only say what to ask for.
func (c *Client) proveRows(ctx context.Context, node string, want Firmness, belongs func(*chain.Payment) bool, rows []api.AccountPayment, proved *provedRows, atOnce int) ([]Outcome, error) {
	outcomes := make([]Outcome, len(rows))
	listed, byBatch := make(map[chain.Hash]bool, len(rows)), map[chain.Hash][]claim{}
	for i := range rows {
		p, said := &rows[i].Payment, &rows[i].Receipt
		id := p.ID(c.ChainID())
		if listed[id] || !belongs(p) {
			return nil, fmt.Errorf("it lists payment %s twice, or under the wrong account", id)
		}
		if err := tx.CheckBound(p); err != nil {
			return nil, fmt.Errorf("it lists payment %s: %w", id, err)
		}
		listed[id] = true
		var known bool
		if outcomes[i], known = proved.get(id); !known {
			byBatch[said.Batch] = append(byBatch[said.Batch], claim{receiptproof.Row{Index: said.Index, ID: id}, p, &outcomes[i]})
		}
	}
	proofs, ctx := errgroup.WithContext(ctx)
	proofs.SetLimit(atOnce)
	for _, all := range byBatch {
		slices.SortFunc(all, func(a, b claim) int { return cmp.Compare(a.Index, b.Index) })
		for claims := range slices.Chunk(all, api.MaxProofRows) {
			proofs.Go(func() error {
				if err := c.proveTogether(ctx, node, claims); err != nil {
					return err
				} else if receipt := claims[0].outcome.Receipt; !want.metBy(receipt.Status) {
					return fmt.Errorf("it lists payment %s as final, but proves only %s", receipt.ID, receipt.Status)
				}
				for _, claim := range claims {
					proved.keep(*claim.outcome)
				}
				return nil
			})
		}
	}
	return outcomes, proofs.Wait()
}

// proveTogether checks the first claim as any other payment, and the rest against the batch that this proves. All are equally firm.
func (c *Client) proveTogether(ctx context.Context, node string, claims []claim) (err error) {
	first, others := claims[0], claims[1:]
	if len(others) == 0 {
		*first.outcome, err = c.prove(ctx, node, first.ID)
		return err
	}
	var indexes []byte
	rows := make([]receiptproof.Row, len(others))
	for i, other := range others {
		rows[i], indexes = other.Row, strconv.AppendUint(append(indexes, ','), uint64(other.Index), 10)
	}
	var p receiptproof.Proof
	if err := c.nodes.Call(ctx, proofURL(node, first.ID)+"&rows="+string(indexes[1:]), 0, nil, &p); err != nil {
		return err
	}
	shown, err := c.verify(ctx, node, &p, first.ID)
	if err != nil {
		return err
	} else if shown.Receipt.Batch.IsZero() {
		return fmt.Errorf("it lists payment %s, which is in no batch", first.ID)
	}
	results, err := p.VerifyRows(rows)
	if err != nil {
		return fmt.Errorf("its proof does not hold: %w", err)
	}
	*first.outcome = shown
	for i, other := range others {
		o := shown
		o.Receipt, o.Payment, o.Block = other.Beside(shown.Receipt, results[i]), other.payment, new(*shown.Block)
		o.place.Index, o.result = other.Index, results[i]
		*other.outcome = o
	}
	return nil
}
