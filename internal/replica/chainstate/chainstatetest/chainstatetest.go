// Package chainstatetest makes up a chain, for tests of the machines that read one.
package chainstatetest

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// A Chain has block i name batch i.
type Chain struct {
	Blocks  []chain.Header
	Batches []chain.BatchHeader
}

// New returns a chain that is length blocks past its genesis with a payment in each, and a State that knows only the genesis.
func New(length int) (Chain, *chainstate.State) { return NewOf(length, 1) }

// NewOf is New with batches that each claim so many payments.
func NewOf(length int, payments uint32) (Chain, *chainstate.State) {
	c := Chain{Batches: []chain.BatchHeader{{}}}
	c.Blocks = []chain.Header{{Tip: c.Batches[0].Ref()}}
	for i := range length {
		batch := chain.BatchHeader{Seq: uint64(i + 1), Parent: c.Batches[i].ID(), Count: payments}
		block := chain.Header{Height: chain.Height(i + 1), Parent: c.Blocks[i].Hash(), Tip: batch.Ref()}
		c.Blocks, c.Batches = append(c.Blocks, block), append(c.Batches, batch)
	}
	s := chainstate.New()
	s.Store(c.Batches[0])
	s.Rebase(c.Blocks[0])
	s.JumpTo(c.Blocks[0])
	return c, s
}

// Commit makes a block the head, with it and those before it saved and their batches' headers known.
func (c Chain) Commit(s *chainstate.State, height int) {
	for i := int(s.Head().Height) + 1; i <= height; i++ {
		s.Keep(chainstate.Block{Header: c.Blocks[i], Saved: true, Certified: true})
		s.Commit(&chain.Certificate{Header: c.Blocks[i], Step: chain.Precommit})
		s.Note(c.Batches[i])
	}
}
