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
	block, err = c.anchoredTip(&p.Batch, p.Anchored)
	if err != nil {
		return account, block, err
	}
	account, err = p.Account.Verify(p.Batch.LedgerRoot, address)
	return account, block, err
}

// An Orders proof shows some of a payer's orders as of an anchored block.
type Orders struct {
	Orders chain.OrderProof `json:"orders"`
	// Batch and Anchored are as in a Balance.
	Batch    chain.BatchHeader `json:"batch"`
	Anchored *anchor.Entry     `json:"anchored,omitempty"`
}

// VerifyOrders returns what p shows of a payer's orders, and the anchored block at which that was so.
func (c Checker) VerifyOrders(p *Orders, payer chain.Key) (*chain.OrderView, chain.Header, error) {
	block, err := c.anchoredTip(&p.Batch, p.Anchored)
	if err != nil {
		return nil, block, err
	}
	view, err := p.Orders.Verify(&p.Batch, payer)
	return view, block, err
}

// Rules answers GET /v1/rules/proof.
type Rules struct {
	Rules chain.RulesProof `json:"rules"`
	// Batch and Anchored are as in a Balance.
	Batch    chain.BatchHeader `json:"batch"`
	Anchored *anchor.Entry     `json:"anchored,omitempty"`
	// Enacted are all the changes of the ledger's rules in the anchor's log, made or not. They are the node's word.
	Enacted []chain.LedgerChange `json:"enacted,omitempty"`
}

// VerifyRules returns the rules of every batch up to an anchored block, given those of genesis.
func (c Checker) VerifyRules(p *Rules, first chain.LedgerRules) (*chain.RuleBook, chain.Header, error) {
	block, err := c.anchoredTip(&p.Batch, p.Anchored)
	if err != nil {
		return nil, block, err
	}
	book, err := p.Rules.Verify(p.Batch.LedgerRoot, first)
	return book, block, err
}

func (c Checker) anchoredTip(batch *chain.BatchHeader, entry *anchor.Entry) (block chain.Header, err error) {
	block = c.Genesis
	if entry != nil {
		block, err = c.anchored(entry)
	}
	if err == nil && batch.Ref() != block.Tip {
		err = errors.New("the proof's batch is not its block's tip")
	}
	return block, err
}
