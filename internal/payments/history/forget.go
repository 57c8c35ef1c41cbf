package history

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// ForgetPending makes room by forgetting the pending payments that keep rejects. A payment
// that the pool has let go would otherwise take up a place until it expired. They lack their signatures.
func (h *History) ForgetPending(keep func(p *chain.Payment, id chain.Hash) bool) {
	t := &h.pending
	t.mu.Lock()
	defer t.mu.Unlock()
	var payment chain.Payment
	for _, p := range slices.Collect(t.byID.All()) {
		if payment = p.payment(); !p.closed && !keep(&payment, p.id) {
			t.delete(p.id)
		}
	}
}
