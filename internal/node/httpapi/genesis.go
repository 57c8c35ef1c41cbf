package httpapi

import "harbor.example/kestrel/chain"

// Genesis answers GET /v1/genesis. It holds all that the chain ID commits to.
type Genesis struct {
	ChainID       chain.Hash        `json:"chain_id"`
	Name          string            `json:"name"`
	Time          chain.Time        `json:"time"`
	Anchor        chain.Key         `json:"anchor"`
	Epoch         int64             `json:"epoch_ns,string"`
	BlockInterval int64             `json:"block_interval_ns,string"`
	Fee           uint64            `json:"fee,string"`
	FeeAccount    chain.Key         `json:"fee_account"`
	MaxValidators int               `json:"max_validators"`
	MaxBatch      int               `json:"max_batch"`
	OrderTable    int               `json:"order_table,omitempty"`
	LedgerRoot    chain.Hash        `json:"ledger_root"`
	Validators    []chain.Validator `json:"validators"`
}

func (rd *reader) getGenesis(c *call) error {
	g := rd.Genesis
	return c.answer(func() (any, error) {
		return Genesis{
			ChainID: rd.chainID, Name: g.Name, Time: g.Time, Anchor: g.Anchor, Epoch: int64(g.Epoch), BlockInterval: int64(g.BlockInterval),
			Fee: g.Fee, FeeAccount: g.FeeAccount, MaxValidators: g.MaxValidators, MaxBatch: g.MaxBatch, OrderTable: g.OrderTable, LedgerRoot: g.LedgerRoot,
			Validators: g.Validators,
		}, nil
	})
}
