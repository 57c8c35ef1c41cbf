package pool

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A crowded queue sets aside the payments that can't pay yet, once younger ones have passed them. They go on as before, but
// keep nothing out. Only when their room is needed are the farthest of them given up.
// Giving up by age would open gaps as fast as a slow client closes them.

// crowding says which of the two rooms is half full.
type crowding struct{ posted, owned bool }

func (p *Pool) crowding() crowding {
	return crowding{p.counts.Posted >= p.limit/2, p.counts.Owned >= p.ownerLimit()/2}
}

// firstUnpayable returns a sender's first nonce that needs an earlier one, or more of a ration than those before it earn.
func (p *Pool) firstUnpayable(s *sender) uint64 {
	balance, ration := s.account.Balance, ledger.Ration{}
	for e := range s.waiting.between(0, s.gap) {
		if !p.spend(&ration, &balance, &e.Payment) {
			return e.Nonce
		}
	}
	return s.gap
}

// isStuck goes by younger payments. Age alone would free room in a stall, for resends that each cost a check.
// The usual wait of an overload that has passed is no excuse, once batches have room.
func (p *Pool) isStuck(e *entry) bool {
	return p.isOverdue(e.arrived, 1) || (p.hadRoom.Load() && e.arrived.Add(2*Patience) <= chain.Time(p.reached.Load()))
}

// shed drops a sender's expired payments, and sets aside its stuck ones if there is a crowd. It returns how many it looked at.
func (p *Pool) shed(now chain.Time, s *sender, crowd crowding) (work int) {
	if len(s.waiting) == 0 || (crowd == crowding{} && !p.expired(&s.waiting.first().Payment, now)) {
		return 0
	}
	unpayable, far, expired := p.firstUnpayable(s), horizon(p.counts.Posted, p.limit), false
	for e := range s.waiting.between(0, noNonce) {
		work, expired = work+1, expired || p.expired(&e.Payment, now)
		if e.Nonce < unpayable {
			continue
		}
		if crowd.posted {
			p.giveUpStuckRivals(e)
		}
		p.shedUnpayable(e, crowd, far)
	}
	if expired {
		p.dropWhere(now, s, func(e *entry) bool { return p.expired(&e.Payment, now) })
	}
	return work
}

// shedUnpayable frees the room of a payment that can't pay yet, if it is stuck or as far ahead as would now be refused.
func (p *Pool) shedUnpayable(e *entry, crowd crowding, far uint64) {
	switch {
	case e.aside:
	case !p.isStuck(e):
		if e.posted && e.ahead() >= far && p.yieldsToNearer() {
			p.setAside(e)
		}
	case e.owned && crowd.owned:
		p.setAside(e)
	case e.posted && crowd.posted && e.owned && !e.guards:
		p.dropPosted(e) // it stays in the owner's room, where other nodes count on it
	case e.posted && crowd.posted:
		p.setAside(e)
	}
}

// yieldsToNearer reports that payments which would be refused now are set aside before they are stuck, so that they
// keep no nearer ones out. In a backlog those would only be more to check. None can be given up yet, so there is a limit.
func (p *Pool) yieldsToNearer() bool {
	return p.handovers.wait < Patience && p.counts.Aside < p.limit/2
}

func (p *Pool) giveUpStuckRivals(e *entry) {
	for e.beneath != nil && !p.isStuck(e.beneath) {
		e = e.beneath
	}
	for ; e.beneath != nil; e.beneath = e.beneath.beneath {
		p.counts.GivenUp++
		p.forget(e.beneath)
	}
}

func (p *Pool) setAside(e *entry) {
	p.count(e, -1)
	e.aside, p.aside = true, append(p.aside, e)
	p.count(e, 1)
}

// giveUpFarthest makes room among what is set aside, for clients or as an owner, once that and the rest fill it.
// It frees an eighth, so that it seldom has to sort.
func (p *Pool) giveUpFarthest(now chain.Time) {
	if len(p.aside) > 2*p.counts.Aside {
		p.aside = slices.DeleteFunc(p.aside, func(e *entry) bool { return e.gone })
	}
	if p.trimDebt > 0 {
		return
	}
	clientsLack := func() bool { return p.counts.Posted+p.counts.Aside-p.ownedAside > p.limit }
	ownerLacks := func() bool { return p.counts.Owned+p.ownedAside > p.ownerLimit() }
	if clientsLack() {
		p.trim(now, false, p.limit-p.limit/8-p.counts.Posted)
	}
	if room := p.ownerLimit(); ownerLacks() {
		p.trim(now, true, room-room/8-p.counts.Owned)
	}
	if clientsLack() || ownerLacks() {
		for _, e := range p.aside {
			p.trimDebt += ledger.JudgingCost(&e.Payment)
		}
	}
}

// trim keeps so many of the nearest in one room, and any that could pay or have not been passed.
func (p *Pool) trim(now chain.Time, owned bool, keep int) {
	aside := slices.DeleteFunc(slices.Clone(p.aside), func(e *entry) bool { return e.gone || e.owned != owned })
	unpayable, unwanted := map[*sender]uint64{}, map[*entry]bool{}
	var senders []*sender
	aside = byDistance(aside)
	for _, e := range aside[countWithin(aside, keep):] {
		if isOrder(&e.Payment) {
			p.giveUpOrder(now, e)
			continue
		}
		if _, seen := unpayable[e.sender]; !seen {
			unpayable[e.sender], senders = p.firstUnpayable(e.sender), append(senders, e.sender)
		}
		unwanted[e] = e.Nonce >= unpayable[e.sender] && p.isStuck(e)
	}
	for _, s := range senders {
		p.dropWhere(now, s, func(e *entry) bool { return unwanted[e] })
		p.settle(s)
	}
}

// byDistance returns entries with the stops and voids of orders first, then those with fewest ahead of them, and otherwise in their order.
func byDistance(entries []*entry) []*entry {
	return sortedBy(entries, func(i int) uint64 {
		switch e := entries[i]; e.Kind() {
		case chain.KindStop:
			return 0
		case chain.KindVoid:
			return 1
		default:
			return 2 + e.ahead()
		}
	})
}

func sortedBy(entries []*entry, distance func(i int) uint64) []*entry {
	type rank struct {
		distance uint64
		index    int
	}
	ranks := make([]rank, len(entries))
	for i := range entries {
		ranks[i] = rank{distance(i), i}
	}
	slices.SortFunc(ranks, func(a, b rank) int { return cmp.Or(cmp.Compare(a.distance, b.distance), a.index-b.index) })
	sorted := make([]*entry, len(entries))
	for i, r := range ranks {
		sorted[i] = entries[r.index]
	}
	return sorted
}

// countWithin returns how many of the first entries it takes to fill some room.
func countWithin(entries []*entry, room int) (count int) {
	for ; count < len(entries) && room > 0; count++ {
		room -= entries[count].Room()
	}
	return count
}
