package receiptproof

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/tx"
)

// A Transaction answers GET /v1/transactions/{id}/proof. Check the Proof for the transaction's ID, which is its lead's.
// Bytes that decode to that ID then show what it did.
type Transaction struct {
	Proof
	Bytes api.Bytes `json:"transaction,omitempty"`
}

// Records answers GET /v1/accounts/{address}/records and /grants. The listing is the node's word, and the proof bears it out.
type Records struct {
	api.Records
	Proof *tx.Proof `json:"proof"`
	// Batch and Anchored are as in a Balance.
	Batch    chain.BatchHeader `json:"batch"`
	Anchored *anchor.Entry     `json:"anchored,omitempty"`

	// Decided proves the entry that has ended the dated order which was asked for. A plain payment has no Bytes.
	Decided *Transaction `json:"decided,omitempty"`
	// Table shows that order's records after Batch, unless Decided is final or the node has let them go.
	Table *chain.OrderProof `json:"table,omitempty"`
	// Stamp is there if a record in the table takes the ID that was asked for.
	Stamp *Stamp `json:"stamp,omitempty"`
}

// A Stamp shows the records under an ID's undated key, from the second of one that takes the ID.
type Stamp struct {
	Second uint64           `json:"second"`
	Table  chain.OrderProof `json:"table"`
}

// StampOf returns the record that takes an ID, of those from some second on, for a transaction that is signed on a view.
func StampOf(view *chain.OrderView, undated chain.OrderKey, from uint64) (_ chain.OrderRecord, taken bool, err error) {
	from = max(from, view.Second+1-min(view.Second, tx.StampLife), view.Floor+1)
	records, err := view.Records(chain.OrderRange{First: undated, Last: undated}, from)
	if len(records) == 0 {
		return chain.OrderRecord{}, false, err
	}
	return records[len(records)-1], true, nil
}

// VerifyRecords returns what p proves of an account's lasting records, and the anchored block at which that was so.
func (c Checker) VerifyRecords(p *Records, address chain.Key) (*tx.View, chain.Header, error) {
	block, err := c.anchoredTip(&p.Batch, p.Anchored)
	if err != nil {
		return nil, block, err
	}
	if p.Proof == nil {
		return nil, block, errors.New("the records have no proof")
	}
	view, err := p.Proof.Verify(&p.Batch, address)
	return view, block, err
}
