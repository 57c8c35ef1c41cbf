package history

import (
	"math"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// maxOrphanReads bounds the work of one look at an account's payments in discarded batches.
const maxOrphanReads = 2048

// reverted returns up to limit of an account's reverted payments, newest first.
// more says that it stopped before it had looked at them all.
func (h *History) reverted(who Party, limit int, asOf chain.Height) (found []api.AccountPayment, more bool, err error) {
	places, more, err := h.orphanPlaces(who.Account, maxOrphanReads)
	if err != nil {
		return nil, false, err
	}
	listed := map[chain.Hash]bool{} // two resets may each have discarded a payment
	for _, at := range places {
		row, ours, err := h.readSighting(who.Account, sighting{place: at})
		if ours = ours && (!who.SentOnly || SenderOf(&row.Payment) == who.Account); err == nil && ours {
			ours, err = h.concerns(who, &row.Payment, &row.Receipt)
		}
		if err == nil && ours && !listed[row.Receipt.ID] {
			row.Receipt, err = h.receiptAsOf(row.Receipt.ID, asOf)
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

// revertedAmong returns a sender's reverted payments with nonces from first to last, newest first, and the next
// nonce that a discarded batch has. A sender's nonces in one batch are consecutive, so few others are read.
func (h *History) revertedAmong(sender chain.Key, first, last uint64, asOf chain.Height) (found []api.AccountPayment, next *uint64, err error) {
	places, _, err := h.orphanPlaces(sender, math.MaxInt)
	if err != nil {
		return nil, nil, err
	}
	var in *batch
	var skip uint64
	listed := map[chain.Hash]bool{}
	places = slices.DeleteFunc(places, func(at place) bool { return !at.sender })
	for i, at := range places {
		// A batch's lowest nonce is always read, since it may be the next.
		if lowest := i+1 == len(places) || places[i+1].batch != at.batch; at.batch == in && skip > 0 && !lowest {
			skip--
			continue
		}
		row, _, err := h.readSighting(sender, sighting{place: at})
		in, skip = at.batch, 0
		switch nonce := row.Payment.Nonce; {
		case err != nil || row.Payment.From != sender || row.Payment.Kind() != chain.KindNonce || listed[row.Receipt.ID]:
		case nonce < first:
			skip = math.MaxUint64
		case nonce > last:
			if next == nil || nonce < *next {
				next = &nonce
			}
			skip = max(nonce-last, 2) - 2
		default:
			row.Receipt, err = h.receiptAsOf(row.Receipt.ID, asOf)
			if err == nil && row.Receipt.Status == chain.StatusReverted {
				found, listed[row.Receipt.ID] = append(found, row), true
			}
		}
		if err != nil && !lacksHistory(err) {
			return nil, nil, err
		}
	}
	return found, next, nil
}

// receiptAsOf is for a caller that has listed the blocks up to a height. A reverted payment that has entered a later one would be in neither list.
func (h *History) receiptAsOf(id chain.Hash, height chain.Height) (chain.Receipt, error) {
	receipt, err := h.Receipt(id)
	if receipt.Height > height {
		err = ErrBusy
	}
	return receipt, err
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
