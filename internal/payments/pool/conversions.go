package pool

import "harbor.example/kestrel/chain"

// awaitsFinalConversion reports that a reset could revoke an order together with the conversion that admits it. The
// conversion expires first, and any that a wallet signs later bars the order. A transaction needs no conversion.
func (p *Pool) awaitsFinalConversion(payment *chain.Payment, sender chain.Account) bool {
	if _, converts := payment.Converts(); converts || payment.Attached != nil || !sender.UsedNonces() {
		return false
	}
	final, _, _ := p.head.Final(payment.From)
	return !final.Converted()
}

// BarsRun reports that voters would refuse a batch with one of a run's payments. A run enters whole.
func (p *Pool) BarsRun(payments []chain.Payment) bool {
	return p.HoldsRival(payments) || p.head.HoldsEarlyOrder(payments)
}
