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
	Bytes api.Bytes `json:"transaction"`
}

// Records answers GET /v1/accounts/{address}/records and /grants. The listing is the node's word, and the proof bears it out.
type Records struct {
	api.Records
	Proof *tx.Proof `json:"proof"`
	// Batch and Anchored are as in a Balance.
	Batch    chain.BatchHeader `json:"batch"`
	Anchored *anchor.Entry     `json:"anchored,omitempty"`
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
