package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An earlyOrphan was read ahead of one that is missing. Its payments can't enter yet, since they may spend what that one brought.
type earlyOrphan struct {
	id       chain.Hash
	payments []chain.Payment
}

// reservations are the fallback's payments that can't enter a batch yet, without their signatures. They are replaced, never changed.
type reservations struct {
	bySlot map[slot]chain.Payment
	// at is no later than the next batch that this node builds.
	at chain.Time
}

// Reserve keeps the nonces of an orphan's checked payments from rivals until Release, and returns how many are not settled.
func (p *Pool) Reserve(now chain.Time, orphan chain.Hash, payments []chain.Payment) (open int) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	payments = slices.Clone(p.unsettled(now, payments)) // so that the rest are freed
	if len(payments) > 0 {
		p.early = append(p.early, earlyOrphan{orphan, payments})
		p.reserve(now)
	}
	return len(payments)
}

// Release gives back what Reserve has kept of an orphan, if anything. The nonces stay reserved until the next Reinclude.
func (p *Pool) Release(orphan chain.Hash) (payments []chain.Payment) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	if i := slices.IndexFunc(p.early, func(o earlyOrphan) bool { return o.id == orphan }); i >= 0 {
		payments = p.early[i].payments
		p.early = slices.Delete(p.early, i, i+1)
	}
	return payments
}

// ForgetEarly drops all that Reserve has kept.
func (p *Pool) ForgetEarly(now chain.Time) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	p.early = nil
	p.reserve(now)
}

// OwedEarly returns how many payments Reserve keeps.
func (p *Pool) OwedEarly() int { return int(p.owedEarly.Load()) }

// unsettled filters payments in place.
func (p *Pool) unsettled(now chain.Time, payments []chain.Payment) []chain.Payment {
	open := payments[:0]
	for i, its := range p.prospects(ledger.Lot{Payments: payments}) {
		if !its.settles(now, &payments[i]) {
			open = append(open, payments[i])
		}
	}
	return open
}

func (p *Pool) settleEarly(now chain.Time) {
	for i := range p.early {
		p.early[i].payments = p.unsettled(now, p.early[i].payments)
	}
	p.early = slices.DeleteFunc(p.early, func(o earlyOrphan) bool { return len(o.payments) == 0 })
}

// reserve leaves the blocked payments out while others are ready, since batches then begin with all that is owed.
func (p *Pool) reserve(now chain.Time) {
	reserved, early := reservations{map[slot]chain.Payment{}, p.BatchTime(now)}, 0
	add := func(payments []chain.Payment) {
		for _, payment := range payments {
			at := slotOf(&payment)
			if kept, found := reserved.bySlot[at]; !found || kept.ExpiredAt(reserved.at) {
				payment.Signature = chain.Signature{}
				reserved.bySlot[at] = payment
			}
		}
	}
	if p.Owed() == 0 {
		add(p.owed)
	}
	for _, o := range p.early {
		add(o.payments)
		early += len(o.payments)
	}
	p.owedEarly.Store(int64(early))
	p.reserved.Store(&reserved)
}

// rival reports that a payment would take the slot of another, which a batch of some time could still hold.
func (r *reservations) rival(payment chain.Payment, at chain.Time) bool {
	kept, found := r.bySlot[slotOf(&payment)]
	payment.Signature = chain.Signature{} // a payment's ID leaves its signature out
	return found && kept != payment && !kept.ExpiredAt(at)
}

// touches reports that a batch uses a reserved slot.
func (r *reservations) touches(batch *chain.Batch) bool {
	for i := 0; i < batch.Len() && len(r.bySlot) > 0; i++ {
		payment := batch.Payment(i)
		if _, found := r.bySlot[slotOf(&payment)]; found {
			return true
		}
	}
	return false
}

// rivalsOwed reports that voters would refuse a batch for holding a payment.
func (p *Pool) rivalsOwed(payment *chain.Payment) bool {
	reserved := p.reserved.Load()
	return len(reserved.bySlot) > 0 && reserved.rival(*payment, reserved.at)
}
