package store

import (
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
)

// A descent says that stored batches lead from one to another.
type descent struct{ from, to chain.BatchRef }

// descents are the last few that were found. Each block asks whether it descends from the final state, and while
// proofs are held up, walking all the way down would cost more with every block.
type descents struct {
	mu     sync.Mutex
	recent [8]descent
	next   int
}

// descends reports that all batches after from, up to and including to, have records.
func (s *batchStore) descends(from, to chain.BatchRef) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	d := &s.descents
	d.mu.Lock()
	known := d.recent
	d.mu.Unlock()
	at := to
	for at.Seq > from.Seq && !slices.Contains(known[:], descent{from, at}) {
		batch := s.byID[at.ID]
		if batch.record.Segment == 0 || batch.header.Seq != at.Seq {
			return false
		}
		at = batch.header.ParentRef()
	}
	if at.Seq <= from.Seq && at != from {
		return false
	}
	if at != to {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.recent[d.next], d.next = descent{from, to}, (d.next+1)%len(d.recent)
	}
	return true
}

// forget is for when records go. The caller holds the store's lock, so no search is under way.
func (d *descents) forget() { clear(d.recent[:]) }
