package receiptproof

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// Rows extend a Proof to other payments of its first batch. They share all of its links but the first.
type Rows struct {
	// Results has a digit for each row, which is its chain.Result.
	Results string `json:"results"`
	// Siblings are in the order in which chain.MerkleJoin asks for them.
	Siblings []chain.Hash `json:"siblings"`
}

// A Row says that a payment has a place in some batch.
type Row struct {
	Index uint32
	ID    chain.Hash
}

// VerifyRows returns the result of each row, all of which must be in the proof's first batch and in its order.
// They count only if the proof itself has passed a Checker.
func (p *Proof) VerifyRows(rows []Row) ([]chain.Result, error) {
	if p.Rows == nil || len(p.Rows.Results) != len(rows) || len(rows) == 0 || len(p.Batches) == 0 {
		return nil, fmt.Errorf("the proof does not cover the %d rows that were asked for", len(rows))
	}
	batch := &p.Batches[0]
	results, leaves := make([]chain.Result, len(rows)), make([]chain.MerkleNode, len(rows))
	for i, row := range rows {
		if row.Index >= batch.Count || (i > 0 && row.Index <= rows[i-1].Index) {
			return nil, fmt.Errorf("payment %s is out of its place in the batch", row.ID)
		}
		results[i] = chain.Result(p.Rows.Results[i] - '0') // no leaf has any but the three results
		leaves[i] = chain.MerkleNode{Index: row.Index, Hash: chain.ReceiptLeaf(row.ID, results[i])}
	}
	used := 0
	top := chain.MerkleJoin(leaves, chain.MerkleHeight(batch.Count), func(int, uint32) (sibling chain.Hash) {
		used++
		if used <= len(p.Rows.Siblings) {
			sibling = p.Rows.Siblings[used-1]
		}
		return sibling
	})
	if used != len(p.Rows.Siblings) || top[0].Hash != batch.ReceiptsRoot {
		return nil, errors.New("the rows do not lead to the batch's receipts root")
	}
	return results, nil
}

// Beside returns the receipt of a proven row, given that of the payment whose proof it shares.
func (row Row) Beside(receipt chain.Receipt, result chain.Result) chain.Receipt {
	paid, unpaid := chain.StatusCommitted, chain.StatusFailed
	if receipt.Status.Settled() {
		paid, unpaid = chain.StatusFinal, chain.StatusDropped
	}
	receipt.ID, receipt.Index, receipt.Status, receipt.Reason = row.ID, row.Index, paid, ""
	if result == chain.Failed {
		receipt.Status, receipt.Reason = unpaid, chain.ReasonInsufficientFunds
	}
	return receipt
}
