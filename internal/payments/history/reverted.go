package history

import (
	"math"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// maxOrphanReads bounds the work of one look at an account's payments in discarded batches.
const maxOrphanReads = 2048

// reverted returns up to limit of an account's reverted payments, newest first.
// more says that it stopped before it had looked at them all.
func (h *History) reverted(account chain.Key, limit int) (found []api.AccountPayment, more bool, err error) {
	places, more, err := h.orphanPlaces(account, maxOrphanReads)
	if err != nil {
		return nil, false, err
	}
	listed := map[chain.Hash]bool{} // two resets may each have discarded a payment
	for _, at := range places {
		row, ours, err := h.readSighting(account, sighting{place: at})
		if err == nil && ours && !listed[row.Receipt.ID] {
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

// revertedAt returns the newest reverted payment with a sender's nonce, or ErrUnknown.
// A sender's nonces in one batch are consecutive, so one read for each batch tells where to look.
func (h *History) revertedAt(sender chain.Key, nonce uint64) (api.AccountPayment, error) {
	places, _, err := h.orphanPlaces(sender, math.MaxInt)
	if err != nil {
		return api.AccountPayment{}, err
	}
	var in *batch
	var skip uint64
	for _, at := range places {
		if !at.sender {
			continue
		} else if at.batch == in && skip > 0 {
			skip--
			continue
		}
		row, _, err := h.readSighting(sender, sighting{place: at})
		in, skip = at.batch, 0
		if p := &row.Payment; err == nil && p.From == sender {
			if skip = p.Nonce - nonce - 1; p.Nonce == nonce { // a lower nonce wraps, and so skips the rest of the batch
				row.Receipt, err = h.Receipt(row.Receipt.ID)
			}
		}
		if err != nil && !lacksHistory(err) {
			return api.AccountPayment{}, err
		} else if err == nil && row.Receipt.Status == chain.StatusReverted {
			return row, nil
		}
	}
	return api.AccountPayment{}, ErrUnknown
}

// orphanPlaces finds an account in the discarded batches that may still hold an unsettled payment.
func (h *History) orphanPlaces(account chain.Key, most int) (places []place, more bool, err error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	unsettled := h.line.unsettled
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
		if more = len(places) == most; !more {
			places = append(places, at)
		}
		return !more
	})
	return places, more, err
}
