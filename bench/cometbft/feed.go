package main

import (
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// keptResults is how many of the newest blocks keep their results for clients.
const keptResults = 256

// feed holds the committed blocks as clients see them. Each has one batch, named by the block's hash.
type feed struct {
	mu      sync.Mutex
	blocks  []api.Block
	results map[chain.Hash][]byte
	grown   chan struct{}
}

func newFeed() *feed { return &feed{results: map[chain.Hash][]byte{}, grown: make(chan struct{})} }

func (f *feed) add(hash chain.Hash, results []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := len(f.blocks)
	block := api.Block{
		Height: chain.Height(n + 1), Hash: hash, Status: chain.StatusFinal,
		Batches: []chain.Hash{hash}, Payments: uint64(len(results) / api.ResultSize),
	}
	if n > 0 {
		block.Parent = f.blocks[n-1].Hash
	}
	if n >= keptResults {
		delete(f.results, f.blocks[n-keptResults].Hash)
	}
	f.blocks, f.results[hash] = append(f.blocks, block), results
	close(f.grown)
	f.grown = make(chan struct{})
}

// all returns the blocks from height 1, and a channel that closes when there are more.
func (f *feed) all() ([]api.Block, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.blocks, f.grown
}

func (f *feed) resultsOf(batch chain.Hash) ([]byte, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	results, ok := f.results[batch]
	return results, ok
}
