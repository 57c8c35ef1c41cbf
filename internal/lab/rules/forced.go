package rules

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// Force follows the entry of a forced withdrawal, and returns the fee that the caller must credit. It fails if the result is wrong.
// mayYield says that a reset's payments may be owed, which a judge can't always tell.
func (l *Transactions) Force(w World, r chain.LedgerRules, entry *chain.Payment, result chain.Result, second uint64, mayYield bool) (fee uint64, _ error) {
	f, controller := entry.Forcing(), entry.From
	if holders := l.controllers[entry.From]; holders.Need > 0 {
		controller = holders.Address()
	}
	account, exists := w.Find(entry.From)
	fee, ifPaid := Fee(r, false)
	_, ended := l.Orders[IDOf(entry.From, f.Order)]
	ended = ended || f.HeedsStamp && w.Stamped(IDOf(entry.From, f.Order), second) || f.NoPast && l.Cutover(entry.From, account) != 0
	pays := exists && !ended && !entry.IsStale() && controller == f.Controller && fee <= f.MaxFee && account.Balance >= fee && account.Balance-fee >= entry.Amount
	if entry.IsStale() && f.HeedsStamp {
		w.Open(entry.To)
	}
	switch {
	case result == chain.Failed && (!pays || (f.Yields && mayYield)):
		return 0, nil
	case !pays || result != ifPaid:
		return 0, errors.New("it has the wrong result")
	}
	transfer := tx.Transfer{To: entry.To, Amount: entry.Amount, Reference: tx.ShortReference(entry.Reference)}
	order, err := tx.NewDraft(tx.Envelope{Payer: tx.Authority{Account: entry.From}}, tx.Step{Transfers: []tx.Transfer{transfer}})
	if err != nil {
		return 0, err
	}
	record := Lasting{State: "paid", terms: terms{order.Envelope().Root, 1, entry.Amount, 0}}
	record.Steps[0] = true
	l.Orders[IDOf(entry.From, f.Order)] = record
	payer := w.Open(entry.From)
	if payer.Balance -= entry.Amount + fee; l.Cutover(entry.From, account) != never {
		payer.Nonce |= converted | noPlain
	}
	w.Open(entry.To).Balance += entry.Amount
	return fee, nil
}
