// Package rules states how a payment changes an account and how a receipt may change, for the test
// rigs that judge the nodes. It shares no logic with the nodes, so that a mistake of theirs is not repeated here.
package rules

import "harbor.example/kestrel/chain"

// Charge uses a payment's nonce, and takes its amount and the fee if the sender has both.
// It reports whether the payment paid. The caller then credits the payee and the fee account.
func Charge(sender *chain.Account, p *chain.Payment, fee uint64) (paid bool) {
	sender.Nonce = max(sender.Nonce, p.Nonce+1)
	if sender.Balance < fee || sender.Balance-fee < p.Amount {
		return false
	}
	sender.Balance -= p.Amount + fee
	return true
}

// MayFollow is the receipt table for a client that polls, and so can miss steps.
// If before's block was discarded, the step missed may be "reverted".
func MayFollow(before, after chain.Receipt, discarded bool) bool {
	samePlace := before.Fork == after.Fork && before.Height == after.Height && before.Batch == after.Batch && before.Index == after.Index
	switch {
	case before.Status == chain.StatusPending:
		return true
	case after.Status == chain.StatusPending:
		return false
	case before.Status == chain.StatusFinal:
		return after.Status == before.Status && samePlace
	case before.Status == chain.StatusDropped:
		return after.Status == before.Status
	case before.Status == chain.StatusReverted || discarded:
		return true
	case before.Status == chain.StatusCommitted:
		return after.Status == chain.StatusFinal && samePlace
	default:
		return after.Status == chain.StatusDropped
	}
}
