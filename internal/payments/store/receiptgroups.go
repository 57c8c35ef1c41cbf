package store

import (
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
)

// groupedBatches outlasts the wait for final, after which wallets ask for their proofs.
const groupedBatches = 64

// recentGroups spare the first proof from a new batch the reading and hashing of all of it.
type recentGroups struct {
	mu   sync.Mutex
	held []batchGroups
}

type batchGroups struct {
	id     chain.Hash
	groups []chain.Hash
}

func (r *recentGroups) put(batch *chain.Batch) {
	if groups := batch.ReceiptGroups(); len(groups) > 1 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.held = append(r.held, batchGroups{batch.Header.ID(), groups})
		r.held = slices.Delete(r.held, 0, max(len(r.held)-groupedBatches, 0))
	}
}

// ReceiptGroups returns those of a batch that was stored lately, or nil.
func (b *Store) ReceiptGroups(id chain.Hash) []chain.Hash {
	r := &b.batches.groups
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.held, func(held batchGroups) bool { return held.id == id }); i >= 0 {
		return r.held[i].groups
	}
	return nil
}
