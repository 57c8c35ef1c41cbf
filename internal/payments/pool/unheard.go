package pool

import "harbor.example/kestrel/chain"

// NoteUnheard takes the time of a reset that may have revoked payments which this node has not read, or 0.
func (p *Pool) NoteUnheard(reset chain.Time) { p.unheard.Store(reset.Seconds()) }

// mayLackRevokedMoney reports that an order would fail, and may have paid before that reset with money that was revoked too.
// A nonce payment shows no date, and holds up its sender's later ones, so it can't wait. A transaction never fails.
func (p *Pool) mayLackRevokedMoney(payment *chain.Payment, balance uint64) bool {
	return payment.Since() <= p.unheard.Load() && payment.Kind() == chain.KindOrder && payment.Attached == nil && !payment.IsMemo() && p.CostOf(payment) > balance
}
