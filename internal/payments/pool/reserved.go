package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// reservations are what the payments that wait in a replay need kept for them. They never change.
type reservations struct {
	slots map[slot]bool
	// senders has, for each of theirs, the nonce after the last that such a payment would use.
	senders map[chain.Key]uint64
	// unguarded are the slots of transactions that wait too, but that their accounts have yet to authorize.
	unguarded map[slot]bool
}

// Reserve keeps out of fresh batches whatever could end the payments that wait in some orphans, until the next call.
func (p *Pool) Reserve(orphans []*ledger.Orphan) { p.reserved.Store(p.reservationsFor(orphans)) }

func (p *Pool) reservationsFor(orphans []*ledger.Orphan) *reservations {
	r := &reservations{slots: map[slot]bool{}, senders: map[chain.Key]uint64{}, unguarded: map[slot]bool{}}
	for _, o := range orphans {
		for i := range o.Payments {
			waiting := &o.Payments[i]
			if waiting.Attached != nil && p.standingOf(waiting) == ledger.NoSender {
				r.unguarded[slotOf(waiting)] = true // anyone can sign such a transaction in its payer's name
				continue
			}
			its, end := slotOf(waiting), r.senders[waiting.From]
			if its.nonce < orderSlots {
				end = max(end, its.nonce+1)
			}
			r.slots[its], r.senders[waiting.From] = true, end
		}
	}
	return r
}

// HoldsRival reports that Reserve keeps one of some payments out.
func (p *Pool) HoldsRival(payments []chain.Payment) bool {
	r := p.reserved.Load()
	for i := 0; i < len(payments) && len(r.senders) > 0; i++ {
		if r.bar(&payments[i]) {
			return true
		}
	}
	return false
}

// HoldsRivalOf is HoldsRival for what is reserved for some of the orphans.
func (p *Pool) HoldsRivalOf(orphans []*ledger.Orphan, payments []chain.Payment) bool {
	its := p.reservationsFor(orphans)
	return slices.ContainsFunc(payments, func(payment chain.Payment) bool { return its.bar(&payment) && p.rivalsOwed(&payment) })
}

// NoteReplaying says whether revoked payments are coming back.
func (p *Pool) NoteReplaying(replaying bool) { p.replaying.Store(replaying) }

// Replaying reports what NoteReplaying was last told.
func (p *Pool) Replaying() bool { return p.replaying.Load() }

// NoteReviewed says whether Reserve has been given every revoked payment that the replay may yet bring back.
func (p *Pool) NoteReviewed(reviewed bool) { p.reviewed.Store(reviewed) }

// IsLeftOut reports that nothing here brings back a revoked transaction which may still enter. No other payment is ever left out.
func (p *Pool) IsLeftOut(now chain.Time, revoked *chain.Payment) bool {
	return revoked.Attached != nil && p.reviewed.Load() && !p.reserved.Load().unguarded[slotOf(revoked)] && p.whyOrder(now, revoked) == chain.ReasonGivenUp
}

// isOwed reports that the replay may bring a payment back, though the pool does not hold it.
func (p *Pool) isOwed(payment *chain.Payment) bool {
	return p.Replaying() || p.reserved.Load().slots[slotOf(payment)]
}

func (p *Pool) rivalsOwed(payment *chain.Payment) bool { return p.reserved.Load().bar(payment) }

// bar reports that a payment would take the slot of one that waits. Any order of its sender's could also end it, or spend
// its money. A nonce before it must enter, since that may be what it waits for, and so must a conversion that passes no nonce.
func (r *reservations) bar(payment *chain.Payment) bool {
	end, waits := r.senders[payment.From]
	if !waits {
		return false
	}
	if next, converts := payment.Converts(); converts {
		return next < end
	}
	return isOrder(payment) || r.slots[slotOf(payment)] || (end == 0 && payment.Nonce == 0) // a key's first payment bars the other way
}

// Gap counts the nonces that a key's waiting payments lack, from that at which a payment would convert it.
func (p *Pool) Gap(payment *chain.Payment) (missing uint32) {
	r := p.reserved.Load()
	for at := (slot{from: payment.From, nonce: payment.EndsNoncesAt()}); missing < chain.MaxGap && at.nonce < r.senders[at.from] && !r.slots[at]; at.nonce++ {
		missing++
	}
	return missing
}
