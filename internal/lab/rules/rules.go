// Package rules states how a payment changes an account and how a receipt may change, for the test
// rigs that judge the nodes. It shares no logic with the nodes, so that a mistake of theirs is not repeated here.
package rules

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// Charge uses a payment's nonce or counts its order, and takes its amount and the fee if the sender has both.
// It reports whether the payment paid. The caller then credits the payee and the fee account.
func Charge(sender *chain.Account, p *chain.Payment, fee uint64) (paid bool) {
	if _, isOrder := ReadOrder(p); isOrder {
		count(sender)
	} else {
		sender.Nonce = max(sender.Nonce, p.Nonce+1)
	}
	if sender.Balance < fee || sender.Balance-fee < p.Amount {
		return false
	}
	sender.Balance -= p.Amount + fee
	return true
}

// Yields are the costs of each sender's payments that a batch fails though they are covered. A valid batch leaves none.
type Yields map[chain.Key][]uint64

// Charge is the function of that name, for a payment whose batch says whether it paid. A covered payment may fail
// if a later one of its sender's pays in the batch, and leaves less than the first would have cost.
func (y Yields) Charge(sender *chain.Account, p *chain.Payment, fee uint64, saysPaid bool) (paid bool) {
	before := sender.Balance
	if !Charge(sender, p, fee) {
		return false
	}
	if !saysPaid {
		y[p.From], sender.Balance = append(y[p.From], p.Amount+fee), before
		return false
	}
	if costs, waits := y[p.From]; waits && sender.Balance < slices.Min(costs) {
		delete(y, p.From)
	}
	return true
}

// Fee returns what a payment costs besides its amount, and its result if it pays.
func Fee(r chain.LedgerRules, payeeExists bool) (fee uint64, ifPaid chain.Result) {
	if payeeExists || r.OpeningFee == 0 {
		return r.Fee, chain.Paid
	}
	return r.Fee + r.OpeningFee, chain.PaidOpening
}

// MayFollow is the receipt table for a client that polls, and so can miss steps. Across a reset, the step missed may be "reverted".
func MayFollow(from, to chain.Status, acrossReset bool) bool {
	switch {
	case from == to || from == chain.StatusPending:
		return true
	case from == chain.StatusFinal || from == chain.StatusDropped || to == chain.StatusPending:
		return false
	case from == chain.StatusReverted || acrossReset:
		return true
	case from == chain.StatusCommitted:
		return to == chain.StatusFinal
	default:
		return to == chain.StatusDropped
	}
}
