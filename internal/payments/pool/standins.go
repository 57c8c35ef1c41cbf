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

// StandIns returns the rivals that are to take the place of payments in each run, by its number.
func (p *Pool) StandIns() map[uint32][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	byRun := map[uint32][]byte{}
	for i := range p.cuts.standIns {
		s := &p.cuts.standIns[i]
		if s.gone {
			continue
		}
		s.afforded = s.afforded || p.affordsStandIn(s.entry)
		if s.afforded {
			byRun[s.in] = s.Append(byRun[s.in])
		}
	}
	return byRun
}

// affordsStandIn spends the ration that it needs. Past that a batch would skip it and the rest of its sender's, so a client could spoil runs for nothing.
func (p *Pool) affordsStandIn(e *entry) bool {
	saved := &p.cuts.saved.overdrafts
	switch p.rationFor(&e.Payment, min(e.sender.unspent()+e.cost, e.sender.account.Balance)) {
	case "":
		return true
	case chain.ReasonNewAccount:
		saved = &p.cuts.saved.openings
	default:
	}
	if *saved < 1 {
		return false
	}
	*saved--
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
