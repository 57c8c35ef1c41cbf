package pool

import (
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/payments/ledger"
)

// Orders, and their voids and stops, share the rooms, the hand-overs and the rations of nonce payments. They have no
// sequence, so none waits for another. The ledger decides between rivals, so they need no notices either.

// orders has one payment for each order that waits here, whichever signings of it have come.
type orders struct {
	bySlot *hashtable.Table[slot, entry]
	// byID has the transactions again, since a batch's entries don't show their slots.
	byID *hashtable.Table[chain.Hash, entry]
	// payers are kept apart from the senders of nonce payments, since a key that is about to convert is both.
	payers  *hashtable.Table[chain.Key, payer]
	sweep   orderSweep
	waste   orderWaste
	unspent unspentOpenings
	// Voids and stops count here, in place of Posted and Owned.
	postedCancels, ownedCancels int
}

func newOrders() orders {
	return orders{
		bySlot:  hashtable.New(func(e *entry) slot { return slotOf(&e.Payment) }),
		byID:    hashtable.New(func(e *entry) chain.Hash { return e.id }),
		payers:  hashtable.New(func(of *payer) chain.Key { return of.sender.key }),
		waste:   orderWaste{backers: map[chain.Key]flight{}},
		unspent: unspentOpenings{},
	}
}

// A payer is a sender of orders.
type payer struct {
	sender sender
	// came counts the room of the orders that it has ever had here, and left of those that have gone. Both may wrap round.
	came, left uint32
	cancels    uint32
	// landedIn is the sweep that saw those of its flight land.
	landedIn uint32
	// openings is what it has saved up of that ration.
	openings int32
	// queues are made as they are needed. Most payers need only one, which is in lone.
	queues [inRun]*orderQueue
	lone   orderQueue
	flight
	// scout goes from owner to owner for all of its clients' orders that wait for a ration. The rest follow as the payer moves.
	scout      *entry
	revocation *entry
}

func (of *payer) scoutFor(needy *entry) *entry {
	if of.scout == nil || of.scout.gone {
		of.scout = needy
	}
	return of.scout
}

// ahead is how many of its sender's payments come before one: by nonce, or for an order by arrival.
func (e *entry) ahead() uint64 {
	switch {
	case !isOrder(&e.Payment):
		return e.Nonce - e.sender.account.Nonce
	case isCancel(&e.Payment), isRevocation(e):
		return 0
	}
	return uint64(max(0, int32(e.number-e.sender.payer.left)))
}

// hasRoomAsOrder is horizon's rule, with a payer's count in place of a nonce's distance. Voids and stops have a room of their own.
func (a *arrival) hasRoomAsOrder(waiting, limit int) bool {
	var waits uint64
	if a.sender != nil && !a.sender.payer.takesAsRevocation(a.Payment) {
		waits = uint64(a.sender.payer.came - a.sender.payer.left)
	}
	return isCancel(a.Payment) || withinHorizon(waits, waiting, limit)
}

// hasRoomAsCancel is the same for that room, so neither kind keeps the other out. Those that can't pay
// their fees cost nothing and wait for a ration, so they may fill only a part of it.
func (p *Pool) hasRoomAsCancel(a *arrival, waiting, limit int) bool {
	if !isCancel(a.Payment) {
		return true
	}
	var cancels uint64
	if a.sender != nil {
		cancels = uint64(a.sender.payer.cancels)
	}
	room := limit / 2
	if p.CostOf(a.Payment) > a.its.Balance/(cancels+1) {
		room = limit / 8
	}
	return withinHorizon(cancels, waiting, room)
}

// yields reports that a held payment gives way to another for its order. A void beats a payment, and otherwise the
// signing that lasts longer wins. Only a void is worth a second place in a run.
func (p *Pool) yields(now chain.Time, held *entry, rival *chain.Payment) bool {
	switch {
	case p.expired(&held.Payment, now) || p.standingOf(&held.Payment).Closed():
		return true
	case rival.Attached != nil && p.standingOf(rival) != ledger.Ready:
		return false // whoever may sign a transaction that can't enter must not keep out one that can
	case held.Attached != nil && p.standingOf(&held.Payment) != ledger.Ready:
		return true
	case held.Kind() != rival.Kind():
		return rival.Kind() == chain.KindVoid
	case isCancel(rival) && ledger.Early(rival, p.BatchTime(now)) != ledger.Early(&held.Payment, p.BatchTime(now)):
		return rival.Since() < held.Since() // a cancel that can enter now must not wait for another's date
	}
	return rival.Expiry() > held.Expiry() && held.stage != inRun
}

// standIn returns the entry that is on its way in a payment's place, or nil if the payment must go itself.
func (p *Pool) standIn(now chain.Time, a *arrival) *entry {
	if a.top == nil || (a.top.id != *a.id && p.yields(now, a.top, a.Payment)) {
		return nil
	}
	return a.top
}

// insertOrder adds a payment that has no stand-in. It takes over the duties of the one that yields to it.
func (p *Pool) insertOrder(now chain.Time, a *arrival) *entry {
	if a.sender == nil {
		a.sender = p.addPayer(a)
	}
	s, e := a.sender, p.newEntry(now, a)
	e.number, e.stage, e.slotHash = s.payer.came, notOwned, a.slotHash
	p.noteStanding(e, a.its.standing)
	s.payer.came += uint32(e.Room())
	if isCancel(a.Payment) {
		s.payer.cancels++
	}
	if s.payer.takesAsRevocation(a.Payment) || revokes(a.Payment) && s.payer.revocation == a.top {
		s.payer.revocation = e
	}
	p.count(e, 1)
	if rival := a.top; rival != nil {
		if rival.posted {
			e.outlivedBy = rival.outlivedBy
			e.standInFor(&rival.Payment)
			p.notePosted(e)
			p.answerFor(now, e)
		}
		if rival.owned {
			p.own(e)
		}
		p.dropOrder(rival)
	}
	p.orders.bySlot.Add(e.slotHash, e)
	if e.Attached != nil {
		p.orders.byID.Add(p.orders.byID.Hash(e.id), e)
	}
	p.orders.sweep.coming.push(e)
	return e
}

// standInFor counts any rival of a transaction, since one can be kept out by what does not bar the other.
func (e *entry) standInFor(other *chain.Payment) {
	unlike := (e.Attached != nil || other.Attached != nil) && other.Signature != e.Signature
	if (unlike || other.Expiry() > e.Expiry()) && e.outlivedBy < math.MaxUint8 {
		e.outlivedBy++
	}
}

func (p *Pool) dropOrder(e *entry) {
	s := e.sender
	if e.stage == inRun {
		p.orders.waste.fly(e, -1, false)
	}
	e.moveTo(notOwned)
	if isRevocation(e) {
		s.payer.revocation = nil
	}
	p.forget(e)
	p.orders.bySlot.Remove(e.slotHash, e)
	if e.Attached != nil {
		p.orders.byID.Remove(p.orders.byID.Hash(e.id), e)
	}
	s.payer.left += uint32(e.Room())
	if isCancel(&e.Payment) {
		s.payer.cancels--
	}
	p.settle(s)
}

func (p *Pool) refuseOrder(a *arrival) error {
	hasRoom := a.hasRoomAsOrder(p.counts.Posted, p.limit) && p.hasRoomAsCancel(a, p.orders.postedCancels, p.limit)
	if p.Paused() || ((a.top == nil || !a.top.posted) && !hasRoom) {
		return &Refusal{RetryAfter: p.retryAfter()}
	}
	return nil
}

func (p *Pool) screenOrder(a *arrival) (checked bool, err error) {
	if held := a.held(); held != nil {
		return held.Signature == a.Signature, nil
	}
	if a.its.closed {
		return false, nil
	}
	return false, p.refuseOrder(a)
}

func (p *Pool) submitOrder(now chain.Time, a *arrival) error {
	if p.expired(a.Payment, now) || a.its.closed || a.its.disowns(a.Payment) {
		return nil
	}
	e := p.standIn(now, a)
	if e == nil || !e.posted {
		if err := p.refuseOrder(a); err != nil {
			return err
		}
	}
	if e == nil {
		e = p.insertOrder(now, a)
	}
	e.standInFor(a.Payment)
	if !e.posted {
		p.notePosted(e)
	}
	p.answerFor(now, e)
	return nil
}

// worthHolding reports that an order which a peer has sent could enter a batch now, or soon.
func (p *Pool) worthHolding(now chain.Time, payment *chain.Payment, its prospect) bool {
	return !its.closed && !its.disowns(payment) && its.Nonce != ledger.NoAccount && p.timely(payment, max(now, sinceOf(payment))) && sinceOf(payment) <= now.Add(ledger.ExpirySkew)
}

// adoptOrder is adopt for one order, which it keeps if it is checked or has a stand-in. It reports whether it is new, and has room.
func (p *Pool) adoptOrder(now chain.Time, a *arrival, checked bool) (fresh bool) {
	if !p.worthHolding(now, a.Payment, a.its) {
		return false
	}
	e := p.standIn(now, a)
	fresh = e == nil && a.hasRoomAsOrder(p.counts.Owned, p.ownerLimit()) && p.hasRoomAsCancel(a, p.orders.ownedCancels, p.ownerLimit())
	if fresh && checked {
		e = p.insertOrder(now, a)
	}
	if e != nil {
		p.own(e)
		p.settle(e.sender)
	}
	return fresh
}

func sinceOf(payment *chain.Payment) chain.Time { return chain.Time(payment.Since()) * 1000 }

// isOnItsWay reports that an order is held, or has a stand-in that is no stuck transaction.
func (p *Pool) isOnItsWay(payment *chain.Payment) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.orders.bySlot.Get(slotOf(payment))
	return e != nil && (e.Attached == nil || e.id == payment.ID(p.chainID) || p.standingOf(&e.Payment) == ledger.Ready)
}

func (p *Pool) whyOrder(now chain.Time, payment *chain.Payment) chain.Reason {
	held := p.isOnItsWay(payment)
	switch {
	case p.expired(payment, now) || p.standingOf(payment).Closed():
		return ""
	case !held && !p.isOwed(payment):
		return chain.ReasonGivenUp
	}
	account, _, _ := p.head.Head(payment.From)
	if payment.Attached != nil && p.standingOf(payment) != ledger.Ready {
		return chain.ReasonNotYet
	}
	if _, converts := payment.Converts(); payment.Attached == nil && !converts && !account.TakesOrders() {
		return chain.ReasonNeedsConversion
	}
	if p.rivalsOwed(payment) {
		if !account.Converted() && payment.EndsNoncesAt() == account.Nonce && !p.Replaying() && p.Gap(payment) > 0 {
			return chain.ReasonRevokedGap
		}
		return chain.ReasonRevokedFirst
	}
	return p.rationFor(payment, account.Balance)
}
