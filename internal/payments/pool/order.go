package pool

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An Order lines up payments that no owner has, so that each sender's follow the ledger's nonce with no gap.
// Of rivals, the first added wins. It holds only while the head stays where it is, and is not safe for concurrent use.
type Order struct {
	head   Head
	at     chain.Time
	limit  int
	picked []*chain.Payment
	// taken counts the picks that Take has returned.
	taken int
	next  map[chain.Key]uint64
	// early holds payments that wait for an earlier nonce.
	early map[nonceOf]*chain.Payment
}

type nonceOf struct {
	from  chain.Key
	nonce uint64
}

// NewOrder starts on up to limit payments for a batch that will be dated about at.
func (p *Pool) NewOrder(at chain.Time, limit int) *Order {
	return &Order{head: p.head, at: at, limit: limit, next: map[chain.Key]uint64{}, early: map[nonceOf]*chain.Payment{}}
}

// Full reports that the order has no more room.
func (o *Order) Full() bool { return len(o.picked) >= o.limit }

// Add gives the order some checked payments.
func (o *Order) Add(lot ledger.Lot) {
	if o.Full() {
		return
	}
	for i, account := range o.head.HeadSenders(lot.Len(), lot.Sender) {
		o.add(&lot.Payments[i], account.Nonce)
	}
}

func (o *Order) add(payment *chain.Payment, inLedger uint64) {
	from := payment.From
	next, seen := o.next[from]
	if !seen {
		next = inLedger
	}
	if next == ledger.NoAccount || payment.Nonce < next || !ledger.Timely(payment, o.at) {
		return
	}
	if payment.Nonce > next {
		if at := (nonceOf{from, payment.Nonce}); o.early[at] == nil {
			o.early[at] = payment
		}
		return
	}
	for ; payment != nil && !o.Full(); payment = o.early[nonceOf{from, next}] {
		o.picked = append(o.picked, payment)
		next++
	}
	o.next[from] = next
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
