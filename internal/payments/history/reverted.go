package history

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// maxOrphanReads bounds the work of one look at an account's payments in discarded batches.
const maxOrphanReads = 2048

// reverted returns up to limit of an account's reverted payments that are wanted, newest first.
// more says that it stopped before it had looked at them all.
func (h *History) reverted(account chain.Key, limit int, wanted func(*chain.Payment) bool) (found []api.AccountPayment, more bool, err error) {
	places, more, err := h.orphanPlaces(account)
	if err != nil {
		return nil, false, err
	}
	listed := map[chain.Hash]bool{} // two resets may each have discarded a payment
	for _, at := range places {
		row, ours, err := h.readSighting(account, sighting{place: at})
		if err == nil && ours && wanted(&row.Payment) && !listed[row.Receipt.ID] {
			row.Receipt, err = h.Receipt(row.Receipt.ID)
		}
		switch {
		case lacksHistory(err):
		case err != nil:
			return nil, false, err
		case row.Receipt.Status != chain.StatusReverted:
		case len(found) == limit:
			return found, true, nil
		default:
			found, listed[row.Receipt.ID] = append(found, row), true
		}
	}
	return found, more, nil
}

// orphanPlaces finds an account in the discarded batches that may still hold an unsettled payment.
func (h *History) orphanPlaces(account chain.Key) (places []place, more bool, err error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	anchoredAt := h.line.block(h.line.final).time.Seconds()
	unsettled := func(b *batch) bool { return h.line.orphans[b.ID] == b && b.maxExpires >= anchoredAt }
	s := search{table: byAccount, key: account, first: lastRun, backward: true}
	for _, b := range h.line.orphans {
		if unsettled(b) {
			s.first, s.last = min(s.first, b.run), max(s.last, b.run)
		}
	}
	err = h.index.find(s, func(at place) bool {
		if at.batch.height != 0 || !unsettled(at.batch) {
			return true
		}
		if more = len(places) == maxOrphanReads; !more {
			places = append(places, at)
		}
		return !more
	})
	return places, more, err
}
