package server

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// copies counts how much of the log each validator has on its disk. What over two-thirds
// have there survives the loss of the anchor's, since every roll call meets one of them.
type copies struct {
	mu    sync.Mutex
	saved map[chain.Key]uint64
}

// noteCopy takes a holding that check has passed.
func (s *server) noteCopy(h *remote.Holding) {
	c, set := &s.copies, s.latest.Load().signers
	c.mu.Lock()
	known := c.saved[h.Reader]
	c.mu.Unlock()
	if h.Saved <= known || h.Saved > h.Len || !set.Has(h.Reader) || !s.isSigned(h) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.saved[h.Reader] = max(c.saved[h.Reader], h.Saved)
	if len(c.saved) > set.Len() {
		maps.DeleteFunc(c.saved, func(key chain.Key, _ uint64) bool { return !set.Has(key) })
	}
}

// length counts the entries that a quorum of a set has saved.
func (c *copies) length(set *chain.Set) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	var stake chain.Stake
	for _, v := range slices.SortedFunc(slices.Values(set.Members()), func(a, b chain.Validator) int { return cmp.Compare(c.saved[b.Key], c.saved[a.Key]) }) {
		if stake += v.Stake; set.IsQuorum(stake) {
			return c.saved[v.Key]
		}
	}
	return 0
}

// copied counts the registrations that a quorum has saved, or has signed an anchored block for.
func (s *service) copied(log *anchor.Log) uint64 {
	count, anchored := log.Registrations(), log.Checkpoint().Cursor
	for _, e := range slices.Backward(log.Entries(s.copies.length(s.latest.Load().signers), math.MaxInt)) {
		if count == anchored {
			break
		}
		if e.Registration != nil {
			count--
		}
	}
	return count
}
