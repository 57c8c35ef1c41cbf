package history

import (
	"errors"
	"math"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// ErrConverted refuses a question about the nonces to come of a key that has none.
var ErrConverted = errors.New("this key has converted to orders, and pays by nonce no more; use a wallet that knows orders")

// Unanchored returns a sender's payments for up to so many nonces from one on, of those in blocks, and after those the reverted ones.
func (h *History) Unanchored(sender chain.Key, from uint64, nonces int) (list api.Unanchored, err error) {
	list.Resetting = h.Resetting()
	head, _, _ := h.store.Head(sender)
	account, err := h.Account(sender)
	if err != nil {
		return list, err
	}
	if account.Committed.Converted() {
		return list, ErrConverted
	}
	if head.Nonce > account.Committed.Nonce && !list.Resetting {
		return list, ErrBusy // those payments have left the pool, and their block is yet to be announced
	}
	for nonce := from; nonce < account.Committed.Nonce; nonce++ {
		if len(list.Payments) == nonces {
			list.Next = &nonce
			return list, nil
		}
		user, err := h.ByNonce(sender, nonce)
		if err != nil {
			return list, err
		}
		list.Payments = append(list.Payments, user.Payment)
	}
	reverted, next, err := h.revertedAmong(sender, from, from+min(uint64(nonces)-1, math.MaxUint64-from), account.Committed.Height)
	for i := range reverted {
		list.Payments = append(list.Payments, reverted[i].Payment)
	}
	list.Next = next
	list.Resetting = list.Resetting || h.Resetting()
	return list, err
}

// Resetting holds from a reset until the new fork's first fresh batch.
func (h *History) Resetting() bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	head := h.line.head()
	return h.line.firstDoubted != 0 || head.fork < h.line.fork || (head.header != nil && head.header.Carrying)
}
