package pool

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An Order lines up payments that no owner has, so that each sender's follow the ledger's nonce with no gap.
// Of rivals that are next, the first added wins. Of those behind a gap, an owed one does, then a void, then the last.
// It holds only while the head stays where it is, and is not safe for concurrent use.
type Order struct {
	pool *Pool
	// ration keeps out what the batch would skip, so that it takes no room. It is nil for owed payments.
	ration *ledger.Ration
	at     chain.Time
	limit  int
	picked []*chain.Payment
	// taken counts the picks that Take has returned.
	taken int
	// accounts are the senders' after the picks.
	accounts map[chain.Key]chain.Account
	// early holds payments that wait for an earlier nonce.
	early map[nonceOf]earlyPayment
	// voided are the nonces in runs whose voids have been picked.
	voided map[nonceOf]bool
}

type earlyPayment struct {
	*chain.Payment
	owed bool
}

type nonceOf struct {
	from  chain.Key
	nonce uint64
}

// NewOrder starts on up to limit payments for a batch that will be dated about at.
func (p *Pool) NewOrder(at chain.Time, limit int, ration ledger.Ration) *Order {
	return &Order{
		pool: p, ration: &ration, at: at, limit: limit,
		accounts: map[chain.Key]chain.Account{}, early: map[nonceOf]earlyPayment{}, voided: map[nonceOf]bool{},
	}
}

// Full reports that the order has no more room.
func (o *Order) Full() bool { return len(o.picked) >= o.limit }

// Add gives the order some checked payments.
func (o *Order) Add(lot ledger.Lot) {
	if o.Full() {
		return
	}
	payments := o.pool.withVoids(o.at, lot.Payments)
	for i, account := range o.pool.head.HeadSenders(lot.Len(), lot.Sender) {
		o.add(payments[i], account)
	}
}

func (o *Order) add(payment *chain.Payment, inLedger chain.Account) {
	from := payment.From
	account, seen := o.accounts[from]
	if !seen {
		account = inLedger
	}
	if account.Nonce == ledger.NoAccount || payment.Nonce < account.Nonce || !o.pool.timely(payment, o.at) {
		return
	}
	if payment.Nonce > account.Nonce {
		at := nonceOf{from, payment.Nonce}
		if rival, found := o.early[at]; !found || (!rival.owed && !rival.IsVoid()) {
			o.early[at] = earlyPayment{payment, o.ration == nil}
		}
		return
	}
	for payment != nil && !o.Full() && o.pool.spend(o.ration, &account.Balance, payment) {
		o.picked = append(o.picked, payment)
		account.Nonce++
		payment = o.early[nonceOf{from, account.Nonce}].Payment
	}
	o.accounts[from] = account
}

// AddVoidsFor picks the voids that cancel payments of a run, each once, whether or not they are next.
// They may pass the limit, up to most picks in all. It returns how many it added.
func (o *Order) AddVoidsFor(run ledger.Lot, most int) (added int) {
	if o.pool.Stats().Voids == 0 {
		return 0
	}
	for i, chosen := range o.pool.withVoids(o.at, run.Payments) {
		at := nonceOf{chosen.From, chosen.Nonce}
		if chosen.IsVoid() && !run.Payments[i].IsVoid() && !o.voided[at] && len(o.picked) < most {
			o.picked, o.voided[at], added = append(o.picked, chosen), true, added+1
		}
	}
	return added
}

// Take returns the payments that have been lined up since the last call.
func (o *Order) Take() []chain.Payment {
	payments := make([]chain.Payment, len(o.picked)-o.taken)
	for i := range payments {
		payments[i] = *o.picked[o.taken+i]
	}
	o.taken = len(o.picked)
	return payments
}
