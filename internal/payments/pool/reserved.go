package pool

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An earlyOrphan was read ahead of one that is missing. Its payments can't enter yet, since they may spend what that one brought.
type earlyOrphan struct {
	id       chain.Hash
	payments []chain.Payment
	failed   Failures
}

// reservations are the fallback's payments that can't enter a batch yet, without their signatures.
type reservations struct {
	// added spares a chain with none the lock.
	added atomic.Int64
	mu    sync.RWMutex
	// senders spares all others' payments a closer look.
	senders map[chain.Key]bool
	bySlot  map[slot]chain.Payment
	// barred are the groups that must not pass those.
	barred map[clash]bool
	// withheld are the slots that not even a copy of the owed payment may take yet. Those that are short wait for money.
	withheld, short map[slot]bool
	// at is no later than the next batch that this node builds.
	at chain.Time
}

// Reserve keeps the nonces of an orphan's checked payments from rivals until Release, and returns how many are not settled.
func (p *Pool) Reserve(now chain.Time, orphan chain.Hash, payments []chain.Payment, failed Failures) (open int) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	payments = slices.Clone(p.unsettled(now, payments)) // so that the rest are freed
	if len(payments) > 0 {
		p.early = append(p.early, earlyOrphan{orphan, payments, failed.among(payments)})
		p.reservedEarly.Load().addEarly(payments)
		p.owedEarly.Add(int64(len(payments)))
	}
	return len(payments)
}

// Release gives back what Reserve has kept of an orphan, if anything. The nonces stay reserved until the next Reinclude.
func (p *Pool) Release(orphan chain.Hash) (payments []chain.Payment, failed Failures) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	if i := slices.IndexFunc(p.early, func(o earlyOrphan) bool { return o.id == orphan }); i >= 0 {
		payments, failed = p.early[i].payments, p.early[i].failed
		p.early = slices.Delete(p.early, i, i+1)
	}
	return payments, failed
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

func newReservations(at chain.Time) *reservations {
	return &reservations{senders: map[chain.Key]bool{}, bySlot: map[slot]chain.Payment{}, barred: map[clash]bool{}, withheld: map[slot]bool{}, short: map[slot]bool{}, at: at}
}

func (p *Pool) reserve(now chain.Time) {
	blocked := newReservations(p.BatchTime(now))
	if line := p.owed.line; line != nil {
		for _, payment := range line.blocked {
			if payment.ExpiredAt(blocked.at) {
				blocked.add(*payment)
			} else {
				blocked.add(*payment, line.barredBy(payment)...)
			}
		}
		for payment := range line.withheld {
			blocked.withheld[slotOf(payment)], blocked.short[slotOf(payment)] = true, !line.failed[payment]
		}
	}
	p.reserved.Store(blocked)

	var early int64
	for _, o := range p.early {
		early += int64(len(o.payments))
	}
	p.owedEarly.Store(early)
	// Listing them all anew takes too long for every block. Those that have left are owed or settled, and can only delay a clashing payment.
	if added := p.reservedEarly.Load().added.Load(); added > 0 && early <= added/2 {
		left := newReservations(blocked.at)
		for _, o := range p.early {
			left.addEarly(o.payments)
		}
		p.reservedEarly.Store(left)
	}
}

func (r *reservations) addEarly(payments []chain.Payment) {
	for _, payment := range payments {
		_, against := clashesOf(&payment)
		r.add(payment, against...)
	}
}

func (r *reservations) add(payment chain.Payment, bars ...clash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.added.Add(1)
	its := slotOf(&payment)
	if kept, found := r.bySlot[its]; !found || kept.Expiry() < payment.Expiry() {
		payment.Signature = chain.Signature{}
		r.senders[payment.From], r.bySlot[its] = true, payment
	}
	for _, group := range bars {
		r.barred[group] = true
	}
}

// rival reports that a payment would keep out another, which a batch of some time could still hold.
// To one who is wary, so would a copy, and any order that could spend that one's money.
func (r *reservations) rival(payment chain.Payment, at chain.Time, wary bool) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if !r.senders[payment.From] {
		return false
	}
	if wary && isOrder(&payment) {
		return true
	}
	its := slotOf(&payment)
	kept, found := r.bySlot[its]
	payment.Signature = chain.Signature{} // a payment's ID leaves its signature out
	in, _ := clashesOf(&payment)
	return (found && (wary || kept != payment || r.withheld[its]) && !kept.ExpiredAt(at)) || slices.ContainsFunc(in, func(group clash) bool { return r.barred[group] })
}

// touches reports that a batch holds a payment of a sender that has a reservation.
func (r *reservations) touches(batch *chain.Batch) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i := 0; i < batch.Len() && len(r.senders) > 0; i++ {
		if r.senders[batch.Payment(i).From] {
			return true
		}
	}
	return false
}

// rivalsOwed reports that voters would refuse a batch for holding a payment.
func (p *Pool) rivalsOwed(payment *chain.Payment) bool {
	return p.rivalsReserved(payment, 0, p.reserved.Load().at)
}

// rivalsReserved takes the ending 0 for a payment that has not been executed, and so might fail ahead of a hole's money.
func (p *Pool) rivalsReserved(payment *chain.Payment, ending uint32, at chain.Time) bool {
	early, blocked := p.reservedEarly.Load(), p.reserved.Load() // in the order that a payment moves
	return (blocked.added.Load() > 0 && blocked.rival(*payment, at, false)) || (early.added.Load() > 0 && early.rival(*payment, at, ending == 0)) || p.owed.shelved.rival(payment, ending, at)
}

// isGap reports that a key's owed payments wait for the nonce at which it would convert, which no orphan that can be had could still take.
func (p *Pool) isGap(conversion *chain.Payment, now chain.Time) bool {
	sender, nonce := conversion.From, conversion.EndsNoncesAt()
	void, at := chain.NonceVoid(sender, nonce, now.Seconds()), p.BatchTime(now)
	if !p.owed.allRead.Load() || p.rivalsReserved(&void, 0, at) {
		return false
	}
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	shelved := p.owed.shelved.rival(conversion, 0, at) && p.owed.shelved.hasBefore(stuckOf, sender, math.MaxUint64, at)
	line := p.owed.line
	if line == nil {
		return shelved
	}
	follows := func(owed *chain.Payment) bool {
		return owed.From == sender && !isMovable(owed) && slotOf(owed).nonce > nonce && !owed.ExpiredAt(at)
	}
	return (shelved || slices.ContainsFunc(line.blocked, follows)) &&
		!slices.ContainsFunc(line.picked, func(ready *chain.Payment) bool { return ready.From == sender })
}

// Gap counts the nonces that no owed payment holds, from that at which a payment would convert its key.
func (p *Pool) Gap(now chain.Time, payment *chain.Payment) (missing uint32) {
	void := chain.NonceVoid(payment.From, payment.EndsNoncesAt(), now.Seconds())
	for ; missing < chain.MaxGap && !p.rivalsReserved(&void, 0, p.BatchTime(now)); void.Nonce++ {
		missing++
	}
	return missing
}
