package store

import (
	"maps"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// conversions has the keys that a batch above the final state has converted, with that batch's number. A reset could revoke
// one together with the orders that it admits, and it would expire before they do.
type conversions struct {
	mu   sync.RWMutex
	made map[chain.Key]uint64
	// prunedAt is the final batch through which they were last forgotten.
	prunedAt uint64
}

// RequireFinalConversions says whether the anchor's log keeps an order out of fresh batches until its key's conversion is final.
// The ledger itself takes one, since an earlier batch may have it.
func (b *Store) RequireFinalConversions(required bool) { b.rules.finalConversions.Store(required) }

func (b *Store) noteConversions(batch chain.BatchRef, change *ledger.Change) {
	c, final := &b.conversions, b.finalAt().Seq
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.prunedAt != final {
		c.prunedAt = final
		maps.DeleteFunc(c.made, func(_ chain.Key, seq uint64) bool { return seq <= final })
	}
	for key := range change.Conversions().Made {
		if c.made == nil {
			c.made = map[chain.Key]uint64{}
		}
		c.made[key] = batch.Seq
	}
}

// NeedsOpenConversion reports that a batch which was checked or built lately may not be a fresh one while another is the last anchored.
func (b *Store) NeedsOpenConversion(batch, anchored chain.BatchRef) bool {
	change := b.changes.get(batch)
	return change != nil && b.anyOpenConversion(anchored.Seq, func(isOpen func(chain.Key) bool) bool {
		return slices.ContainsFunc(change.Conversions().Needed, isOpen)
	})
}

// HoldsEarlyOrder reports that one of some payments would make a batch need an open conversion.
func (b *Store) HoldsEarlyOrder(payments []chain.Payment) bool {
	return b.anyOpenConversion(b.finalAt().Seq, func(isOpen func(chain.Key) bool) bool {
		for i := range payments {
			p := &payments[i]
			if _, converts := p.Converts(); !converts && p.Attached == nil && p.Kind().NamesOrder() && isOpen(p.From) {
				return true
			}
		}
		return false
	})
}

// anyOpenConversion runs a search unless it could find nothing. The final state has the last word, since a number may be an orphan's.
func (b *Store) anyOpenConversion(anchored uint64, search func(isOpen func(chain.Key) bool) bool) bool {
	c := &b.conversions
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.made) > 0 && b.rules.finalConversions.Load() && search(func(key chain.Key) bool {
		if c.made[key] <= anchored {
			return false
		}
		final, _, _ := b.Final(key)
		return !final.Converted()
	})
}
