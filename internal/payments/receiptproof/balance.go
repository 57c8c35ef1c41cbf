package receiptproof

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Balance answers GET /v1/accounts/{address}/proof.
type Balance struct {
	Account chain.AccountProof `json:"account"`
	// Batch is the tip of the anchored block.
	Batch chain.BatchHeader `json:"batch"`
	// Anchored is nil for the genesis block, which the chain ID vouches for.
	Anchored *anchor.Entry `json:"anchored,omitempty"`
}

// VerifyBalance returns an account, and the anchored block at which it held that.
func (c Checker) VerifyBalance(p *Balance, address chain.Key) (account chain.Account, block chain.Header, err error) {
	block = c.Genesis
	if p.Anchored != nil {
		if block, err = c.anchored(p.Anchored); err != nil {
			return account, block, err
		}
	}
	if p.Batch.Ref() != block.Tip {
		return account, block, errors.New("the proof's batch is not its block's tip")
	}
	account, err = p.Account.Verify(p.Batch.LedgerRoot, address)
	return account, block, err
}
