package history

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A payment that fails costs its sender nothing, so anyone can address any amount to a shop. A payee is therefore
// shown one only if it asks, or if the payment had paid before a reset and the payee must hear that it no longer has.

// A Party is an account whose payments are wanted.
type Party struct {
	Account chain.Key
	// Failed asks for the payments to it that never paid, too.
	Failed bool
	// SentOnly leaves all payments to it out of its pages.
	SentOnly bool
}

func (who Party) seesAll(p *chain.Payment) bool { return who.Failed || SenderOf(p) == who.Account }

// Hides reports that a payment in a block is left out of the party's pages.
func (who Party) Hides(row api.AccountPayment) bool {
	return (who.SentOnly && SenderOf(&row.Payment) != who.Account) || (!who.seesAll(&row.Payment) && !row.Receipt.Status.Paid())
}

// concerns reports that a party is told of a payment's receipt.
func (h *History) concerns(who Party, p *chain.Payment, r *chain.Receipt) (bool, error) {
	if who.seesAll(p) || r.Status.Paid() {
		return true, nil
	}
	return h.mayHavePaid(r.ID)
}

// mayHavePaid reports that a payment paid in some batch, or is in one that can no longer be read.
func (h *History) mayHavePaid(id chain.Hash) (paid bool, failure error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	err := h.index.find(search{table: byID, key: id, last: lastRun, backward: true}, func(at place) bool {
		p, result, err := h.read(at)
		if paid = errors.Is(err, ErrGone) || (result != chain.Failed && p.ID(h.chainID) == id); !paid {
			failure = err
		}
		return !paid && failure == nil
	})
	return paid, errors.Join(err, failure)
}
