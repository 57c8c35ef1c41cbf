package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A standIn is a rival that has ousted a payment in one of this node's runs. A void needs no such care, since it shows
// any proposer that it wins. Only the owner knows which of two other payments is the newer.
type standIn struct {
	*entry
	in uint32
	// afforded says that it has any ration that it needs.
	afforded bool
}

// StandIns are the newer rivals of a run's payments, in binary.
type StandIns struct {
	// Payments take the places of the older ones. Withheld lack a ration, so those places stay empty.
	Payments, Withheld []byte
}

// StandIns returns those of each run, by its number.
func (p *Pool) StandIns(now chain.Time) map[uint32]StandIns {
	p.mu.Lock()
	defer p.mu.Unlock()
	byRun := map[uint32]StandIns{}
	for i := range p.cuts.standIns {
		s := &p.cuts.standIns[i]
		if s.gone {
			continue
		}
		s.afforded = s.afforded || p.affordsStandIn(s.entry)
		its := byRun[s.in]
		if s.afforded {
			its.Payments = s.Append(its.Payments)
		} else {
			its.Withheld = s.Append(its.Withheld)
			p.noteSpoiled(now, s.entry)
		}
		byRun[s.in] = its
	}
	return byRun
}

// noteSpoiled bounds what an empty place wastes, since its sender's later payments are skipped, and it costs no fee.
func (p *Pool) noteSpoiled(now chain.Time, e *entry) {
	e.sender.spoiled = true
	if e.sender.unsent > e.Nonce+leastAhead {
		p.cuts.risks.waryUntil = now.Add(staysWary)
	}
}

// affordsStandIn spends the ration that it needs. Otherwise it would use up what a batch allows its owner's other senders.
func (p *Pool) affordsStandIn(e *entry) bool {
	saved, needs := &p.cuts.saved.overdrafts, 1.0
	switch p.rationFor(&e.Payment, min(e.sender.unspent()+e.cost, e.sender.account.Balance)) {
	case "":
		return true
	case chain.ReasonNewAccount:
		saved, needs = &p.cuts.saved.openings, float64(p.opens(&e.Payment))
	default:
	}
	if *saved < needs {
		return false
	}
	*saved -= needs
	e.sender.spoiled = false
	return true
}

// dropStandIns forgets those of a run that has ended, and any that have gone.
func (c *cuts) dropStandIns(run uint32) {
	c.standIns = slices.DeleteFunc(c.standIns, func(s standIn) bool { return s.in == run || s.gone })
}

// AddStandIns is AddVoidsFor for the checked rivals that a run's owner has sent after it. Voids must have been added first.
func (l *Lineup) AddStandIns(run, standIns ledger.Lot, most int) (added int) {
	if standIns.Len() == 0 {
		return 0
	}
	bySlot := make(map[slot]*chain.Payment, standIns.Len())
	for i, its := range l.pool.prospects(standIns) {
		if p := &standIns.Payments[i]; p.Kind() == chain.KindNonce && p.Nonce >= its.Nonce && l.pool.timely(p, l.at) && !l.pool.rivalsOwed(p) {
			bySlot[slotOf(p)] = p
		}
	}
	for i := range run.Payments {
		older := &run.Payments[i]
		at := slotOf(older)
		if newer := bySlot[at]; newer != nil && *newer != *older && !older.IsVoid() && !l.decided[at] && len(l.picked) < most {
			l.picked, l.decided[at], added = append(l.picked, newer), true, added+1
		}
	}
	return added
}
