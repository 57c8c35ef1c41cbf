package history

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A Stretch is some final batches in a row, for a reader that goes through all their payments.
type Stretch struct {
	// After may lie inside the first batch.
	After   api.Cursor
	Batches []chain.BatchRef
	// More says that other final batches follow.
	More bool
	// FromHeight is the first block of the unbroken history that it is from.
	FromHeight chain.Height
}

// FinalAfter returns up to so many batches that follow a cursor. An empty cursor is the start of what is kept.
func (h *History) FinalAfter(text string, most uint64) (s Stretch, err error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	after, final := cursorAt(h.line.block(h.line.start()).tip, endOfBatch), h.line.block(h.line.final).tip.Seq
	if text != "" {
		if after, err = h.parseCursor(text, after, final); err != nil {
			return s, err
		}
	}
	s.After = api.Cursor{Seq: after.seq, Index: after.index, Batch: after.id}
	passed := min(s.After.Passed(), final)
	for _, b := range h.line.between(passed, min(passed+most, final)) {
		s.Batches = append(s.Batches, b.BatchRef)
	}
	s.More, s.FromHeight = passed+most < final, h.line.start()+1
	return s, nil
}

// PaymentAt returns a payment of a batch that is on the chain.
func (h *History) PaymentAt(ref chain.BatchRef, index uint32) (api.AccountPayment, error) {
	at, found := h.sight(ref, index)
	if !found {
		return api.AccountPayment{}, ErrGone
	}
	payment, _, err := h.readSighting(chain.Key{}, at)
	return payment, err
}

func (h *History) sight(ref chain.BatchRef, index uint32) (sighting, bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	found := h.line.between(ref.Seq-1, ref.Seq)
	if len(found) == 0 || found[0].ID != ref.ID {
		return sighting{}, false
	}
	return sighting{place{batch: found[0], index: index}, h.standingOf(found[0])}, true
}
