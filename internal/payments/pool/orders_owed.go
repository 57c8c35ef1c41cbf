package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// An order or a stop can keep out an owed payment without taking its slot. So can a nonce payment, on a key that has
// yet to choose between the two ways. Such a payment may come first only if Select would put it first.

// A clash is a group of one sender's payments in a batch.
type clash struct {
	from   chain.Key
	class  class
	series uint32
}

type class uint8

const (
	byNonces class = iota
	byOrders
	rows
	stops
)

// clashesOf returns the groups that a payment is in, and those that must not pass it.
func clashesOf(payment *chain.Payment) (in, against []clash) {
	nonces, orders := clash{from: payment.From, class: byNonces}, clash{from: payment.From, class: byOrders}
	if !isOrder(payment) {
		return []clash{nonces}, []clash{orders}
	}
	key := payment.OrderKey()
	if !key.InSeries() {
		return []clash{orders}, []clash{nonces}
	}
	own, other := clash{payment.From, rows, key.Series}, clash{payment.From, stops, key.Series}
	if payment.Kind() == chain.KindStop {
		own, other = other, own
	}
	return []clash{orders, own}, []clash{nonces, other}
}

// passesOwed reports that a batch lets a payment pass an owed one that it clashes with.
func (p *Pool) passesOwed(batch *chain.Batch) bool {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	// An honest batch is nearly always the start of what is owed, or has all of that first.
	if same := p.owed.sharedStart(batch); same == batch.Len() || same == p.owed.count {
		return false
	}
	payments := make([]chain.Payment, batch.Len())
	for i := range payments {
		payments[i] = batch.Payment(i)
	}
	if !hasOrders(payments) && !slices.ContainsFunc(p.owed.orphans, func(o owedOrphan) bool { return hasOrders(o.Payments) }) {
		return false
	}
	groups, indexes, excused := map[clash][]int{}, indexesBySlot(batch), make([]bool, batch.Len())
	for i := range payments {
		in, _ := clashesOf(&payments[i])
		for _, group := range in {
			groups[group] = append(groups[group], i)
		}
	}
	for _, owed := range p.owedFirst(batch.Header.Time, p.owed.count).picked {
		at, included := indexes[slotOf(owed)]
		if included {
			excused[at] = true
		} else {
			at = batch.Len()
		}
		_, against := clashesOf(owed)
		if slices.ContainsFunc(against, func(group clash) bool {
			members := groups[group]
			for len(members) > 0 && excused[members[0]] {
				members = members[1:]
				groups[group] = members
			}
			return len(members) > 0 && members[0] < at
		}) {
			return true
		}
	}
	return false
}

// passesBlocked reports that a batch holds a withheld order, and not first all that its sender's had come after.
func (p *Pool) passesBlocked(batch *chain.Batch) bool {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	line := p.owed.line
	if line == nil || len(line.withheld) == 0 {
		return false
	}
	indexes, latest := indexesBySlot(batch), map[chain.Key]int{}
	for _, payment := range line.blocked {
		at, included := indexes[slotOf(payment)]
		if !included {
			at = batch.Len()
		} else if isMovable(payment) && line.withheld[payment] && at < latest[payment.From] {
			return true
		}
		if line.awaits(payment) && !payment.ExpiredAt(batch.Header.Time) {
			latest[payment.From] = max(latest[payment.From], at)
		}
	}
	return false
}
