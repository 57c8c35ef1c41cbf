package history

import (
	"maps"

	"harbor.example/kestrel/chain"
)

// ForgetPending makes room by forgetting the pending payments that keep rejects. A payment
// that the pool has let go would otherwise take up a place until it expired.
func (h *History) ForgetPending(keep func(id chain.Hash) bool) {
	h.pending.mu.Lock()
	defer h.pending.mu.Unlock()
	maps.DeleteFunc(h.pending.byID, func(id chain.Hash, p held) bool { return !p.closed && !keep(id) })
}
