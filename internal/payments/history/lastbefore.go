package history

import (
	"sort"

	"harbor.example/kestrel/chain"
)

// LastBefore returns the last kept batch that is dated before a time. If none is, it returns the one that history starts after.
func (h *History) LastBefore(at chain.Time, finalOnly bool) (last chain.BatchRef, found bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	top := h.line.height()
	if finalOnly {
		top = h.line.final
	}
	batches := h.line.added(h.line.start(), top)
	if earlier := sort.Search(len(batches), func(i int) bool { return batches[i].time >= at }); earlier > 0 {
		return batches[earlier-1].BatchRef, true
	}
	return h.line.block(h.line.start()).tip, false
}
