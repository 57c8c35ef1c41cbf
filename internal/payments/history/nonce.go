package history

import (
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// ByNonce returns the payment that used a sender's nonce in a block, or else one that did so before a reset.
// It returns ErrUnknown if the nonce is unused, and ErrGone if it was used in history that is not kept.
func (h *History) ByNonce(sender chain.Key, nonce uint64) (api.AccountPayment, error) {
	account, err := h.Account(sender)
	if err != nil {
		return api.AccountPayment{}, err
	}
	h.mu.RLock()
	next, _, err := h.nextNonce(sender, account.Committed.Account)
	h.mu.RUnlock()
	if err != nil {
		return api.AccountPayment{}, err
	}
	if nonce >= next {
		found, _, err := h.revertedAmong(sender, nonce, nonce, account.Committed.Height)
		if err != nil {
			return api.AccountPayment{}, err
		}
		if len(found) == 0 {
			return api.AccountPayment{}, fmt.Errorf("%w: the sender's next nonce at height %d is %d", ErrUnknown, account.Committed.Height, next)
		}
		return found[0], nil
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	user, in, err := h.spender(sender, nonce, h.line.head().tip.Seq)
	switch {
	case err != nil || in != nil:
		return user, err
	case nonce >= account.Final.Nonce:
		return user, ErrBusy // a reset or an anchoring came between the two looks
	default:
		return user, fmt.Errorf("%w: the nonce was used before height %d", ErrGone, h.line.start()+1)
	}
}

// sentOnChain reports whether a place is a sender's in the unbroken chain, up to a seq.
func (h *History) sentOnChain(at place, throughSeq uint64) bool {
	return at.sender && at.batch.height > h.line.start() && at.batch.Seq <= throughSeq
}

// spender finds the payment on the chain, up to a seq, that used a nonce. A
// sender's nonces there are consecutive, so one read tells how far back it is.
func (h *History) spender(sender chain.Key, nonce, throughSeq uint64) (user api.AccountPayment, in *batch, failure error) {
	last, err := h.lastRunFor(sender, nonce, throughSeq)
	if err != nil {
		return user, nil, err
	}
	// A converted key's orders all come after its nonce payments, and are passed unread.
	var conversion place
	if account, _, _ := h.store.Head(sender); account.Converted() {
		if _, conversion, err = h.firstFor(OrderQuery{Payer: sender, Key: chain.ConversionKey}); err != nil {
			return user, nil, err
		}
	}
	var skip uint64
	err = h.index.find(search{table: byAccount, key: sender, last: last, backward: true}, func(at place) bool {
		if !h.sentOnChain(at, throughSeq) || at.isAtOrAfter(conversion) {
			return true
		}
		if skip > 0 {
			skip--
			return true
		}
		p, result, err := h.read(at)
		switch {
		case err != nil:
			failure = err
		case p.From != sender || p.Kind() != chain.KindNonce:
			return true
		case p.Nonce == nonce:
			user, in = api.AccountPayment{Payment: p, Receipt: h.receipt(h.standingOf(at.batch), p.ID(h.chainID), at, &p, result)}, at.batch
		case p.Nonce > nonce:
			skip = p.Nonce - nonce - 1
			return true
		}
		return false
	})
	if err != nil {
		failure = fmt.Errorf("read the receipt index: %w", err)
	}
	return user, in, failure
}

// isAtOrAfter is false for the zero place.
func (at place) isAtOrAfter(other place) bool {
	return other.batch != nil && cursorAt(at.batch.BatchRef, at.index).compare(cursorAt(other.batch.BatchRef, other.index)) >= 0
}

// lastRunFor bisects the runs for the last that could hold a nonce, so that
// finding a busy sender's old payment does not walk past all its later ones.
func (h *History) lastRunFor(sender chain.Key, nonce, throughSeq uint64) (uint32, error) {
	low, high := h.index.firstRun, h.index.openRun()
	for low < high {
		middle, reached := high-(high-low)/2, false
		var failure error
		err := h.index.find(search{table: byAccount, key: sender, first: middle, last: high}, func(at place) bool {
			if !h.sentOnChain(at, throughSeq) {
				return true
			}
			var p chain.Payment
			if p, _, failure = h.read(at); failure == nil && (p.From != sender || p.Kind() == chain.KindForced) {
				return true
			}
			if reached = p.Nonce <= nonce; reached {
				low = at.batch.run
			}
			return false
		})
		if err != nil {
			return 0, fmt.Errorf("read the receipt index: %w", err)
		}
		if failure != nil {
			return 0, failure
		}
		if !reached {
			high = middle - 1
		}
	}
	return high, nil
}
