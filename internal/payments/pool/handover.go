package pool

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// Patience is how far the chain must get past a payment or a run before it counts as left behind.
	Patience = 2 * time.Second
	// longestWait bounds what overload adds to that.
	longestWait = time.Minute
	// Each time that a payment has been to all its owners and the proposers, its patience doubles, up to mostLaps times.
	mostLaps = 4
	// A sender that moves frees reachPerMove times as many of the nonces after it.
	reachPerMove = 4
	// Of the payments that are on their way to an owner, the nearest keptOffers are offered too. That is about two turns' worth.
	keptOffers = 1 << 14
)

// A payment's stop is the rank of the owner that has it, or one of these, at which it is offered to proposers.
const (
	unhanded = -1
	stranded = -2
)

// A Way is where a node first sends its clients' payments.
type Way uint8

// The first two are those of a quiet chain and a busy one, and the others lead to a follower's two upstreams.
const (
	ToProposers Way = iota
	ToOwners
	ToFeed
	ToReserve
)

// WayOf returns the way of a node that is no follower.
func WayOf(busy bool) Way {
	if busy {
		return ToOwners
	}
	return ToProposers
}

// goesToOwner reports that a payment is offered only if no owner takes it. The stops and voids of
// orders must pass the runs, and a new account must not pass the owners' lines.
func (p *Pool) goesToOwner(e *entry, way Way) bool {
	return !isCancel(&e.Payment) && (way == ToOwners || (way == ToProposers && p.queuesToOpen(e)))
}

// handing is how far a client's payment has been handed on.
type handing struct {
	stop, laps int8
	// parked says that it waits for an earlier nonce, so that handing it on again would be of no use.
	parked bool
	// In the outbox, it waits for the first able owner from nextStop on.
	inOutbox queueing
	nextStop int8
}

// An offer is a payment that coming proposers are sent.
type offer struct {
	*entry
	at chain.Time
	// mark rises in the order in which offers were made.
	mark  uint64
	ended bool
}

func (o offer) isStale() bool { return o.ended || o.gone || o.mark != o.entry.mark }

// handovers has each client's payment in a list, unless it is parked.
type handovers struct {
	// turn is held throughout a HandOver, which lets go of the pool's lock between stretches.
	turn     sync.Mutex
	offered  []offer
	routes   routes
	unparked []*entry
	outbox   outbox
	// wait is about how long this node's clients' payments lately took from their last stop to a block.
	wait time.Duration
	// These sum up the present block's, in seconds.
	count, logs, waits, squares float64
	// timedOut says that one has been handed to a further owner since the last block.
	timedOut bool
}

// Reached says that batches have taken what reached them by some time, by this node's clock, and whether the last left nothing waiting.
func (p *Pool) Reached(t chain.Time, hadRoom bool) {
	lag := time.Duration(p.lagAbove.Load())
	p.reached.Store(int64(t.Add(-lag)))
	p.hadRoom.Store(hadRoom && lag == 0)
}

// isOverdue reports that younger payments have passed one. Waiting alone is no cause: in overload it would bring copies.
func (p *Pool) isOverdue(since chain.Time, laps int8) bool {
	return since.Add(max(Patience, 2*p.handovers.wait)<<laps) <= chain.Time(p.reached.Load())
}

func (h *handovers) noteWait(now chain.Time, e *entry) {
	if e.posted && !e.parked {
		secondsSince := func(t chain.Time) float64 { return min(max(now.Sub(t), Patience/20), longestWait).Seconds() }
		wait, room := secondsSince(e.since), float64(e.Room())
		h.count, h.logs = h.count+room, h.logs+float64(room*math.Log(secondsSince(max(e.since, e.sender.movedAt))))
		h.waits, h.squares = h.waits+float64(room*wait), h.squares+float64(room*wait*wait)
	}
}

// endBlock takes the geometric mean while batches have room, which slow owners with under a third can't stretch. In
// overload it weighs each wait by its length, and never falls, since a block may hold only copies that clients posted late.
// If payments then fall overdue and none commits, the trouble may be this node's own link, so it backs off a little.
func (h *handovers) endBlock(hadRoom bool) {
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)).Round(time.Millisecond) }
	switch {
	case h.count > 0 && hadRoom:
		h.wait = max(h.wait/2, seconds(math.Exp(h.logs/h.count)))
	case h.count > 0:
		h.wait = max(h.wait, seconds(h.squares/h.waits))
	case hadRoom:
		h.wait /= 2
	case h.timedOut:
		h.wait = max(h.wait, Patience)
	}
	h.outbox.sent, h.outbox.paid = 0, int(h.count)
	h.count, h.logs, h.waits, h.squares, h.timedOut = 0, 0, 0, 0, false
}

func (p *Pool) offer(now chain.Time, e *entry, stop int8) {
	p.counts.NewestOffer++
	if stop == stranded || isCancel(&e.Payment) {
		p.counts.NewestStranded = p.counts.NewestOffer
	}
	e.stop, e.since, e.mark = stop, now, p.counts.NewestOffer
	p.handovers.offered = append(p.handovers.offered, offer{entry: e, at: now, mark: p.counts.NewestOffer})
}

// Offers returns the payments for a proposer that has had all up to a mark, and the new mark.
// The nearest to their senders' next nonces come first, since the rest may find no room.
func (p *Pool) Offers(after uint64, way Way, most int) (payments []chain.Payment, mark uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A transaction that is larger than the room goes last. If it can't pay, it would otherwise keep all others from every turn.
	small, large := bySize(p.offeredWithin(math.MaxUint64, after, way), most)
	return paymentsWithin(append(small, large...), most), p.counts.NewestOffer
}

// FirstOffers is Offers for a turn's spare room: only the payments that wait for no other of their sender's, and that fit.
// A payroll's step would leave no room for its cancel.
func (p *Pool) FirstOffers(after uint64, way Way, most int) (payments []chain.Payment, mark uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	small, _ := bySize(p.offeredWithin(0, after, way), most)
	return paymentsWithin(small, most), p.counts.NewestOffer
}

// bySize parts the entries that fit in some room from the others, and keeps the order of each. A cancel always fits.
func bySize(entries []*entry, room int) (small, large []*entry) {
	small = entries[:0]
	for _, e := range entries {
		if e.Room() > room && !isCancel(&e.Payment) {
			large = append(large, e)
		} else {
			small = append(small, e)
		}
	}
	return small, large
}

func paymentsWithin(entries []*entry, room int) (payments []chain.Payment) {
	for _, e := range entries[:countWithin(entries, room)] {
		payments = append(payments, e.Payment)
	}
	return payments
}

func (p *Pool) offeredWithin(distance, after uint64, way Way) []*entry {
	offered := p.handovers.offered
	first, _ := slices.BinarySearchFunc(offered, after+1, func(e offer, mark uint64) int { return cmp.Compare(e.mark, mark) })
	var chosen []*entry
	for _, o := range offered[first:] {
		if !o.isStale() && p.isOffered(o.entry, way) && o.ahead() <= distance {
			chosen = append(chosen, o.entry)
		}
	}
	return byDistance(chosen)
}

func (p *Pool) isOffered(e *entry, way Way) bool {
	switch {
	case e.stop == stranded || isCancel(&e.Payment):
		return true
	case way == ToReserve:
		return e.beneath != nil || e.IsVoid() || e.hasWonBelow() // the reserve may have been given the rival that it ousts
	}
	return e.run == 0 && !p.goesToOwner(e, way)
}

// Unstrand has the payments that no owner took start again. Their owners may be back, and the only ones to know of a cancel.
func (p *Pool) Unstrand() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, o := range p.handovers.offered {
		if o.stop == stranded {
			o.stop = unhanded
		}
	}
}

// HandOver moves clients' payments to their next stop: the overdue ones, and new ones too if that is their way or they
// are more than a turn is offered. On a quiet chain they are also offered for a while longer. Other nodes' payments of
// the same senders are with the proposer, and the owner may be hostile.
func (p *Pool) HandOver(now chain.Time, way Way, mostOffered int, owners Owners) {
	h := &p.handovers
	h.turn.Lock()
	defer h.turn.Unlock()
	p.mu.Lock()
	defer p.unlock()
	due := h.unparked
	h.unparked = nil
	for _, r := range slices.Clone(h.routes.all) {
		due = append(due, p.takeOverdue(now, r, owners)...)
	}
	h.routes.dropEmpty()
	for _, e := range due {
		if isOrder(&e.Payment) {
			p.book(now, e)
		}
		p.moveOn(e)
	}
	p.moveOffersOn(way, h.hasMoreUnhanded(mostOffered))
	p.sendOutbox(now, owners)
}

func (h *handovers) hasMoreUnhanded(than int) bool {
	for i := 0; i < len(h.offered) && than >= 0; i++ {
		if o := h.offered[i]; !o.gone && !o.queued() && o.stop == unhanded {
			than -= o.Room()
		}
	}
	return than < 0
}

// moveOffersOn moves on the offered payments that are due at an owner, and ends the offers that have had their time.
func (p *Pool) moveOffersOn(way Way, tooMany bool) {
	h, copies := &p.handovers, 0
	for i := range inStretches(p, h.offered, warmOffers) {
		o := &h.offered[i]
		if o.isStale() {
			o.ended = true
			continue
		}
		moved, toOwner := o.stop >= 0 || o.queued(), p.goesToOwner(o.entry, way)
		overdue := !moved && p.isOverdue(o.at, 0)
		if overdue && !isOrder(&o.Payment) {
			o.sender.overdueBelow = max(o.sender.overdueBelow, o.Nonce+1)
		}
		moves := overdue || (!moved && o.stop == unhanded && (toOwner || tooMany || o.sender.waitsAtOwner()))
		if moves {
			p.moveOn(o.entry)
		}
		o.ended = (moves || moved) && (toOwner || p.isOverdue(o.at, 1))
		if o.isCopy() {
			copies++
		}
	}
	if way == ToProposers && copies > 2*keptOffers {
		h.endFarCopies()
	}
	h.offered = slices.DeleteFunc(h.offered, func(o offer) bool { return o.ended })
}

// isCopy reports that a payment is offered although an owner has it, or soon will.
func (o offer) isCopy() bool {
	return !o.isStale() && (o.stop >= 0 || o.stop == unhanded && o.queued()) && !isCancel(&o.Payment) && !o.IsVoid()
}

// endFarCopies keeps a backlog that does not make the chain busy from costing each beat and each turn a visit to it all.
func (h *handovers) endFarCopies() {
	var copies []*entry
	for _, o := range h.offered {
		if o.isCopy() {
			copies = append(copies, o.entry)
		}
	}
	kept := make(map[*entry]bool, keptOffers)
	for _, e := range byDistance(copies)[:min(len(copies), keptOffers)] {
		kept[e] = true
	}
	for i, o := range h.offered {
		h.offered[i].ended = o.ended || o.isCopy() && !kept[o.entry]
	}
}

func (p *Pool) moveOn(e *entry) {
	switch {
	case e.gone:
	case e.stop >= 0 && p.isBehindRation(e):
		e.parked, e.sender.parked = true, true
	default:
		p.counts.MovedOn++
		p.handovers.outbox.add(e, max(e.stop+1, 0))
	}
}

// waitsAtOwner reports that some of a sender's overdue payments have yet to commit. The rest must then follow them to the
// owner at once. Otherwise it and the proposers each have gaps that only the other can close, and every payment falls overdue.
func (s *sender) waitsAtOwner() bool { return s.payer == nil && s.account.Nonce < s.overdueBelow }

// isBehindRation reports that a payment's owner is not to blame for its wait. If all four had it, each would spread it.
func (p *Pool) isBehindRation(e *entry) bool {
	s := e.sender
	if isOrder(&e.Payment) {
		return p.needsRation(e) && s.payer.scoutFor(e) != e && e.ahead() > reachPerMove*s.moved
	}
	// The nonces before it may have come by other nodes. A second owner would halve the ration, and spend its half on the same ones.
	if e.Nonce > s.account.Nonce && !p.isOverdue(s.movedAt, 0) && p.rationFor(&e.Payment, s.account.Balance) == chain.ReasonOverdraft {
		return true
	}
	next := s.waiting.first()
	return next != e && next.Nonce == s.account.Nonce && p.rationFor(&next.Payment, s.account.Balance) != ""
}

// unpark frees the payments near a sender's nonce, which has moved. Either its owner is at fault and another has moved
// it, or a gap has closed and the next is just ahead. Only the first needs copies, and then each move is longer than the last.
func (h *handovers) unpark(s *sender, from uint64) {
	if !s.parked {
		return
	}
	s.parked = false
	reach := uint64(noNonce)
	if nonce := s.account.Nonce; nonce > from {
		reach = max(s.gap, nonce+reachPerMove*(nonce-from))
	}
	for e := range s.waiting.between(0, noNonce) {
		if e.parked && e.Nonce >= reach {
			s.parked = true
			return
		}
		if e.parked {
			e.parked = false
			h.unparked = append(h.unparked, e)
		}
	}
}

func (p *Pool) handOn(now chain.Time, e *entry, owners Owners) {
	to, ok := owners.Hand(&e.Payment, p.route(e), int(e.nextStop))
	if to.Rests {
		p.handovers.outbox.holdBack(e)
		return
	}
	e.inOutbox = notQueued
	if e.stop >= 0 {
		p.counts.HandedAgain++
		p.handovers.timedOut = true
	}
	if !ok {
		if e.stop >= 0 {
			e.laps = min(e.laps+1, mostLaps)
		}
		p.offer(now, e, stranded)
		return
	}
	e.stop = int8(to.Rank)
	r := p.handovers.routes.to(now, to.Key, e.laps)
	r.add(now, e)
	if to.IsSelf {
		p.own(e)
		p.settleGain(e.sender)
	} else {
		e.holders = e.holders.with(r.holder)
		p.handovers.outbox.sent += e.Room()
	}
}
