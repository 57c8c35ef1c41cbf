package chain

import (
	"crypto/sha256"
	"time"
)

// Genesis fixes a chain's rules and its first state.
type Genesis struct {
	Name          string
	Time          Time
	Anchor        Key
	Epoch         time.Duration
	BlockInterval time.Duration
	Fee           uint64
	FeeAccount    Key
	MaxValidators int
	// MaxBatch is the most payments that one batch may hold.
	MaxBatch int
	// OrderTable is how many orders the ledger remembers, or 0 for the default.
	OrderTable int
	Validators []Validator
	// LedgerRoot commits to the opening balances, which only nodes need.
	LedgerRoot Hash
}

// Set returns the validators before any registration.
func (g *Genesis) Set() *Set { return NewSet(g.Validators, g.MaxValidators) }

// ChainID commits to everything in genesis but peer addresses. It sorts the
// validators, so callers keep the result.
func (g *Genesis) ChainID() Hash {
	id := Digest("kestrel/genesis/v1",
		[]Hash{sha256.Sum256([]byte(g.Name)), Hash(g.Anchor), Hash(g.FeeAccount), g.LedgerRoot,
			NewSet(g.Validators, len(g.Validators)).Hash()},
		uint64(g.Time), uint64(g.Epoch), uint64(g.BlockInterval), g.Fee, uint64(g.MaxValidators), uint64(g.MaxBatch))
	if g.OrderTable != 0 {
		return Digest("kestrel/genesis/orders/v1", []Hash{id}, uint64(g.OrderTable))
	}
	return id
}

// Batch returns the empty batch that the batch chain starts from.
func (g *Genesis) Batch() BatchHeader {
	return BatchHeader{Parent: g.ChainID(), Time: g.Time, LedgerRoot: g.LedgerRoot}
}

// Header returns the block at height 0, the anchor's first checkpoint.
func (g *Genesis) Header() Header {
	batch := g.Batch()
	return Header{Parent: batch.Parent, SetHash: g.Set().Hash(), Tip: batch.Ref()}
}
