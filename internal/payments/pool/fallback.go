package pool

import (
	"encoding/binary"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// expiredKept lets a voter know an owed payment that a proposer with a slower clock has included.
const expiredKept = 10 * time.Second

// Reinclude takes checked payments from orphaned batches, in their old order, and returns how many
// are still owed. Those are selected before all others and so win their nonce. They are never forwarded,
// since every node reads the same ones. They count against no limit: the caller reads more as Owed falls.
func (p *Pool) Reinclude(now chain.Time, payments []chain.Payment) (taken int) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	before := len(p.owed)
	p.owed = append(p.owed, payments...)
	return p.settleOwed(now, before)
}

// Owed returns how many of the fallback's payments could enter a batch, as of the last Reinclude or Prune.
func (p *Pool) Owed() int { return int(p.owedReady.Load()) }

// OwedBlocked returns how many others there are, which wait for an earlier nonce or for their sender's account.
func (p *Pool) OwedBlocked() int { return int(p.owedBlocked.Load()) }

func (p *Pool) isOwed(payment *chain.Payment) bool {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	return slices.ContainsFunc(p.owed, func(owed chain.Payment) bool {
		owed.Signature = payment.Signature // a payment's ID leaves its signature out
		return owed == *payment
	})
}

// Select returns up to limit owed payments for a batch on the present head, and then up to most from some checked lots.
func (p *Pool) Select(now chain.Time, limit, most int, ration ledger.Ration, lots []ledger.Lot) (owed, others []chain.Payment) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	// A proposer may come here before the last batch has been pruned.
	rest, prospects := p.owed, p.prospects(ledger.Lot{Payments: p.owed})
	for len(rest) > 0 && prospects[0].settles(now, &rest[0]) {
		rest, prospects = rest[1:], prospects[1:]
	}
	if first := rest[:min(limit, len(rest))]; (most == 0 || len(first) == limit) && inOrder(p.BatchTime(now), first, prospects) {
		return slices.Clone(first), nil
	}
	lineup := p.owedFirst(now, limit)
	owed = lineup.Take()
	lineup.limit, lineup.ration = len(owed)+most, &ration
	lineup.Add(lots...)
	return owed, lineup.Take()
}

// settles reports that a payment can no longer enter a batch.
func (its prospect) settles(now chain.Time, payment *chain.Payment) bool {
	return its.closed || payment.ExpiredAt(now)
}

// CompareWithOwed reports whether a batch on the present head wrongs an owed payment, by taking
// its nonce or order, by passing it with a stop, or by failing it ahead of its money,
// and whether it holds any payment that is not owed.
func (p *Pool) CompareWithOwed(batch *chain.Batch) (wrongs, others bool) {
	if p.Owed() == 0 && !p.reserved.Load().touches(batch) && !p.reservedEarly.Load().touches(batch) {
		return false, batch.Len() > 0 // blocked payments can last an hour, and must cost a busy chain little
	}
	// Rival orphans can owe two payments with one nonce, and then either will do.
	owed, rivalled := make([]bool, batch.Len()), make([]bool, batch.Len())
	p.matchOwed(batch, func(i int, payment *chain.Payment) {
		proposed := batch.Payment(i)
		proposed.Signature = payment.Signature // a payment's ID leaves its signature out
		owed[i] = owed[i] || proposed == *payment
		rivalled[i] = rivalled[i] || !payment.ExpiredAt(batch.Header.Time)
	})
	failed := 0
	for i := range owed {
		if !owed[i] {
			wrongs, others = wrongs || rivalled[i] || p.rivalsReserved(new(batch.Payment(i)), batch.Header.Time), true
		}
		if owed[i] && !batch.Paid(i) {
			failed++
		}
	}
	return wrongs || p.passesOwed(batch) || (failed > 0 && p.failsAheadOfItsMoney(batch, failed)), others
}

// failsAheadOfItsMoney reports that one of so many owed payments fails in a batch, and that one which
// Select would put before it, and which pays its sender, comes later or not at all.
func (p *Pool) failsAheadOfItsMoney(batch *chain.Batch, failed int) bool {
	indexes := indexesBySlot(batch)
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	// The start of the order settles an honest batch. Were all of it needed, no batch would be small enough for a slow voter.
	for _, limit := range []int{batch.Len(), len(p.owed)} {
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
	rest := p.owed
	for i := range batch.Len() {
		at := slices.Index(rest, batch.Payment(i))
		if at < 0 {
			return false
		}
		visit(i, &rest[at])
		rest = rest[at+1:]
	}
	return true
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
	for at := range p.owed {
		if i, ok := indexes[slotOf(&p.owed[at])]; ok {
			visit(i, &p.owed[at])
		}
	}
}

func (p *Pool) pruneOwed(now chain.Time) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	if len(p.owed)+len(p.early) > 0 {
		p.settleEarly(now)
		p.settleOwed(now, 0)
	}
}

// settleOwed drops the settled among the owed payments from an index on, and returns how many of those are left.
// It then counts all that are ready.
func (p *Pool) settleOwed(now chain.Time, from int) int {
	prospects, kept := p.prospects(ledger.Lot{Payments: p.owed}), 0
	for i := range p.owed {
		if i < from || !prospects[i].settles(now.Add(-expiredKept), &p.owed[i]) {
			p.owed[kept], prospects[kept] = p.owed[i], prospects[i]
			kept++
		}
	}
	p.owed = p.owed[:kept]
	if kept == 0 {
		p.owed = nil
	}
	ready := kept
	if !inOrder(p.BatchTime(now), p.owed, prospects) {
		ready = len(p.owedFirst(now, kept).picked)
	}
	p.owedReady.Store(int64(ready))
	p.owedBlocked.Store(int64(kept - ready))
	p.reserve(now)
	return kept - from
}

// inOrder reports that nonce payments can all enter a batch just as they stand.
// The orphans of one fork nearly always can, and finding that out is far cheaper than ordering them.
func inOrder(now chain.Time, payments []chain.Payment, prospects []prospect) bool {
	last := make(map[uint64]uint32, len(payments)) // by the start of the sender's address
	for i := range payments {
		payment, next := &payments[i], prospects[i].Nonce
		sender := binary.LittleEndian.Uint64(payment.From[:])
		if before, ok := last[sender]; ok {
			if next = payments[before].Nonce + 1; payments[before].From != payment.From {
				return false
			}
		}
		last[sender] = uint32(i)
		if prospects[i].Nonce == ledger.NoAccount || isOrder(payment) || payment.Nonce != next || !ledger.Timely(payment, now) {
			return false
		}
	}
	return true
}

// owedFirst starts a lineup with the owed payments. It needs owedMu.
// It also admits a sender whose account an earlier pick would open: putting that one off
// for a batch could leave its payees short, and void their receipts.
func (p *Pool) owedFirst(now chain.Time, limit int) *Lineup {
	o, prospects := p.NewLineup(now, limit, ledger.Ration{}), p.prospects(ledger.Lot{Payments: p.owed})
	o.ration = nil
	payees := map[chain.Key]struct{}{}
	newSenders := slices.ContainsFunc(prospects, func(its prospect) bool { return its.Nonce == ledger.NoAccount })
	for i := 0; i < len(p.owed) && !o.Full(); i++ {
		payment, its := &p.owed[i], prospects[i]
		if _, paid := payees[payment.From]; paid && its.Nonce == ledger.NoAccount {
			its.Nonce = 0
		}
		before := len(o.picked)
		o.add(payment, its)
		for ; newSenders && before < len(o.picked); before++ {
			payees[o.picked[before].To] = struct{}{}
		}
	}
	return o
}
