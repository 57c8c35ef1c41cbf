package pool

import (
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// Select returns up to limit owed payments for a batch on the present head, and then up to most from some checked lots.
// The owed ones that yield must fail though they are covered, and it passes the limit to reach those that they yield to.
func (p *Pool) Select(now chain.Time, limit, most int, ration ledger.Ration, lots []ledger.Lot) (owed, others []chain.Payment, yields Failures) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	var lineup *Lineup
	if p.owed.replays() {
		line := p.lineUpOwed(now, math.MaxInt)
		var count int
		count, yields = line.replay().cut(limit)
		if count < len(line.picked) {
			return line.Take()[:count], nil, yields
		}
		lineup = line.Lineup
	} else {
		lineup = p.owedFirst(now, limit)
	}
	owed = lineup.Take()
	lineup.limit, lineup.ration = len(owed)+most, &ration
	lineup.Add(lots...)
	return owed, lineup.Take(), yields
}

// settles reports that a payment can no longer enter a batch.
func (its prospect) settles(now chain.Time, payment *chain.Payment) bool {
	return its.closed || payment.ExpiredAt(now)
}

// CompareWithOwed reports whether a batch on the present head wrongs an owed payment, by taking
// its nonce or order, by passing it with a stop, by failing it ahead of its money, or by giving that money
// to a new order or to one that had failed. It also reports whether the batch holds any payment that is not owed, or not yet.
func (p *Pool) CompareWithOwed(batch *chain.Batch) (wrongs, others bool) {
	if p.Owed() == 0 && !p.owed.shelved.any() && !p.reserved.Load().touches(batch) && !p.reservedEarly.Load().touches(batch) {
		return false, batch.Len() > 0 // blocked payments can last an hour, and must cost a busy chain little
	}
	if len(p.reserved.Load().withheld) == 0 && p.beginsOwed(batch) {
		return false, false
	}
	// Rival orphans can owe two payments with one nonce, and then either will do.
	owed, rivalled := make([]bool, batch.Len()), make([]bool, batch.Len())
	p.matchOwed(batch, func(i int, payment *chain.Payment) {
		owed[i] = owed[i] || sameID(batch.Payment(i), payment)
		rivalled[i] = rivalled[i] || !payment.ExpiredAt(batch.Header.Time)
	})
	failed := 0
	for i := range owed {
		if !owed[i] {
			wrongs, others = wrongs || rivalled[i] || p.rivalsReserved(new(batch.Payment(i)), endingOf(batch.Paid(i)), batch.Header.Time), true
		}
		if owed[i] && !batch.Paid(i) {
			failed++
			wrongs = wrongs || p.reserved.Load().short[slotOf(new(batch.Payment(i)))]
		}
	}
	revives, robs := p.spendsOutOfTurn(batch, owed)
	return wrongs || robs || p.passesBlocked(batch) || p.passesOwed(batch) || (failed > 0 && p.failsAheadOfItsMoney(batch, failed)), others || revives
}

// failsAheadOfItsMoney reports that one of so many owed payments fails in a batch, and that one which
// Select would put before it, and which pays its sender, comes later or not at all.
func (p *Pool) failsAheadOfItsMoney(batch *chain.Batch, failed int) bool {
	indexes := indexesBySlot(batch)
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	// The start of the order settles an honest batch. Were all of it needed, no batch would be small enough for a slow voter.
	for _, limit := range []int{batch.Len(), p.owed.count} {
		fundedAt, unseen := map[chain.Key]int{}, failed
		for _, payment := range p.owedFirst(batch.Header.Time, limit).picked {
			i, included := indexes[slotOf(payment)]
			if !included {
				i = batch.Len()
			} else if !batch.Paid(i) {
				if fundedAt[payment.From] > i {
					return true
				}
				unseen--
			}
			fundedAt[payment.To] = max(fundedAt[payment.To], i)
		}
		if unseen == 0 {
			break
		}
	}
	return false
}

func indexesBySlot(batch *chain.Batch) map[slot]int {
	indexes := make(map[slot]int, batch.Len())
	for i := range batch.Len() {
		payment := batch.Payment(i)
		indexes[slotOf(&payment)] = i
	}
	return indexes
}

// Checked marks a batch's owed payments, whose signatures were checked when the orphans were read.
// It returns nil unless they are most of the batch.
func (p *Pool) Checked(batch *chain.Batch) []bool {
	if p.Owed() == 0 {
		return nil
	}
	checked, unchecked := make([]bool, batch.Len()), batch.Len()
	p.matchOwed(batch, func(i int, payment *chain.Payment) {
		if !checked[i] && batch.Payment(i) == *payment {
			checked[i] = true
			unchecked--
		}
	})
	if unchecked > batch.Len()/2 {
		return nil
	}
	return checked
}

// followOwed visits a batch's payments for as long as they are owed ones in their old order, and reports whether all were.
func (p *Pool) followOwed(batch *chain.Batch, visit func(i int, payment *chain.Payment)) bool {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	followed := 0
	for owed := range p.owed.payments {
		if followed == batch.Len() {
			break
		}
		if batch.Payment(followed) == *owed {
			visit(followed, owed)
			followed++
		}
	}
	return followed == batch.Len()
}

// matchOwed visits the owed payments whose nonces a batch uses, with the index at which it does.
// It may visit one twice, and leave out the rivals of one that the batch holds.
func (p *Pool) matchOwed(batch *chain.Batch, visit func(i int, payment *chain.Payment)) {
	if p.followOwed(batch, visit) {
		return
	}
	indexes := indexesBySlot(batch)
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	for owed := range p.owed.payments {
		if i, ok := indexes[slotOf(owed)]; ok {
			visit(i, owed)
		}
	}
}

// sharedStart counts the payments at the start of a batch that are the first owed ones, just as they stand.
func (o *owed) sharedStart(batch *chain.Batch) (same int) {
	for owed := range o.payments {
		if same == batch.Len() || batch.Payment(same) != *owed {
			break
		}
		same++
	}
	return same
}

// beginsOwed reports that a batch is the first owed payments, just as they stand. It has been executed, so they are in order.
func (p *Pool) beginsOwed(batch *chain.Batch) bool {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	begins := !p.owed.replays() && p.owed.sharedStart(batch) == batch.Len()
	if begins {
		p.owed.leading = batch.Header
	}
	return begins
}
