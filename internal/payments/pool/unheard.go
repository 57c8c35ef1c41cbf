package pool

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// NoteUnheard takes the time of a reset that may have revoked payments which this node has not read, or 0.
func (p *Pool) NoteUnheard(reset chain.Time) { p.unheard.Store(reset.Seconds()) }

// NoteUnread takes the time of the last reset whose orphans the ledger lists and has yet to read, or 0.
func (p *Pool) NoteUnread(reset chain.Time) { p.unread.Store(reset.Seconds()) }

// mayLackRevokedMoney reports that a payment would fail, and may have paid before a reset with money that was revoked too. A
// transaction never fails. A nonce payment may as well be new, and holds up its sender's later ones, so an old set's silence won't do.
func (p *Pool) mayLackRevokedMoney(payment *chain.Payment, balance uint64) bool {
	if !isOrder(payment) {
		reset := p.unread.Load()
		return reset > 0 && payment.Expiry() <= reset+uint64((chain.MaxExpiry+ledger.ExpirySkew).Seconds()) && p.CostOf(payment) > balance
	}
	return payment.Since() <= p.unheard.Load() && payment.Kind() == chain.KindOrder && payment.Attached == nil && !payment.IsMemo() && p.CostOf(payment) > balance
}
