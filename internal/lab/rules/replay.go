package rules

import "harbor.example/kestrel/chain"

// FeeInReplay is Fee for an entry of a replay's batch, which says what its result is. The entry may pay an
// opening fee again, if its payee is no exit and has never sent a payment. payee is nil if it has no account.
func FeeInReplay(r chain.LedgerRules, p *chain.Payment, payee *chain.Account, says chain.Result) (fee uint64, ifPaid chain.Result) {
	return Fee(r, payee != nil && (says != chain.PaidOpening || !mayOpenAgain(p.To, *payee)))
}

func mayOpenAgain(address chain.Key, account chain.Account) bool {
	return account.Nonce == 0 && !address.IsExit()
}

// ChargeInReplay is Charge for such an entry. It reports whether the entry is forced to fail, as it says that it does though it is covered.
func ChargeInReplay(sender *chain.Account, p *chain.Payment, fee uint64, saysPaid bool) (paid, forced bool) {
	before := sender.Balance
	if paid = Charge(sender, p, fee); paid && !saysPaid {
		sender.Balance = before
		return false, true
	}
	return paid, false
}
