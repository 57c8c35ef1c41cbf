package pool

import (
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// leastHanded payments swamp no owner, so small batches fill without a slow start.
	leastHanded = 500
	// afterAllOthers is more blocks than any payment is away.
	afterAllOthers = 1 << 32
)

// An outbox has the payments that are due at an owner. Every node may hold the same backlog, and if all
// handed it over at once, its owner would have no time to vote. So blocks set the pace.
type outbox struct {
	// entries are in order of age. They and their marks of being queued need only the hand-overs' turn.
	entries []*entry
	// sent counts those that have gone to peers since the last block, and paid the clients' payments that it took.
	sent, paid int
}

func (o *outbox) add(e *entry, nextStop int8) {
	e.inOutbox, e.nextStop, o.entries = awaitsTurn, nextStop, append(o.entries, e)
}

// holdBack keeps a payment whose owner rests. It counts once, so that the other owners neither get that one's part of the pace nor lose theirs.
func (o *outbox) holdBack(e *entry) {
	if e.inOutbox != awaitsOwner {
		e.inOutbox, o.sent = awaitsOwner, o.sent+e.Room()
	}
}

type queueing uint8

const (
	notQueued queueing = iota
	awaitsTurn
	awaitsOwner
)

func (h *handing) queued() bool { return h.inOutbox != notQueued }

// KeepPace lets the hand-overs of another block go, although the ledger has not followed it.
func (p *Pool) KeepPace() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.handovers.outbox.sent = 0
}

// pace allows a quarter of a batch more than the last block paid. Each beat sends only until half of that is left for what comes later.
func (o *outbox) pace(batch int) (growth, until int) {
	growth = max(batch/4, leastHanded)
	return growth, (o.sent + growth + o.paid + 1) / 2
}

// Feed is Offers for a follower's feed, at the pace of hand-overs. The rest leave by the outbox, but no cancel or newer rival waits.
func (p *Pool) Feed(after uint64, batch int) (payments []chain.Payment, mark uint64) {
	p.handovers.turn.Lock()
	defer p.handovers.turn.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	o := &p.handovers.outbox
	_, until := o.pace(batch)
	for _, e := range p.offeredWithin(math.MaxUint64, after, ToFeed) {
		switch {
		case p.isOffered(e, ToReserve):
			payments = append(payments, e.Payment)
		case o.sent < until:
			payments, o.sent = append(payments, e.Payment), o.sent+e.Room()
		case e.stop == unhanded && !e.queued():
			o.add(e, 0)
		}
	}
	return payments, p.counts.NewestOffer
}

func (p *Pool) sendOutbox(now chain.Time, owners Owners) {
	o := &p.handovers.outbox
	growth, until := o.pace(owners.Batch())
	if len(o.entries) <= until-o.sent {
		p.send(now, o.entries, until, owners)
		o.entries = slices.DeleteFunc(o.entries, func(e *entry) bool { return e.gone || !e.queued() })
		return
	}
	kept := o.entries[:0]
	for i := range inStretches(p, o.entries, warmGone) {
		if e := o.entries[i]; !e.gone {
			kept = append(kept, e)
		}
	}
	o.entries = slices.Delete(o.entries, len(kept), len(o.entries))
	due := o.entries
	if room := until - o.sent; room > 0 && len(due) > room {
		// The oldest may be junk, so they get only half of the growth.
		due = p.soonestFirst(now, due, room*growth/2/(growth+o.paid))
	}
	p.send(now, due, until, owners)
	p.unlocked(func() { o.entries = slices.DeleteFunc(o.entries, func(e *entry) bool { return !e.queued() }) })
}

// send hands on payments of the outbox, until so many have gone to peers since the last block.
func (p *Pool) send(now chain.Time, due []*entry, until int, owners Owners) {
	for i := range inStretches(p, due, warmEntries) {
		if p.handovers.outbox.sent >= until {
			return
		}
		if e := due[i]; !e.gone {
			p.handOn(now, e, owners)
		}
	}
}

// soonestFirst takes some of the oldest with no gap before them to be able to pay at once, or younger ones would pass them for ever.
func (p *Pool) soonestFirst(now chain.Time, due []*entry, oldest int) (sorted []*entry) {
	away := make([]uint64, len(due))
	for i := range inStretches(p, due, warmEntries) {
		e := due[i]
		away[i] = p.blocksAway(now, e)
		if away[i] > 0 && oldest > 0 && (isOrder(&e.Payment) || e.Nonce < e.sender.gap) {
			away[i], oldest = 0, oldest-1
		}
	}
	p.unlocked(func() { sorted = sortedBy(due, func(i int) uint64 { return away[i] }) })
	return sorted
}

// blocksAway guesses how soon a payment can pay. Only fees bring one to 0, so junk holds up no sender that is paying.
func (p *Pool) blocksAway(now chain.Time, e *entry) uint64 {
	if isOrder(&e.Payment) && p.queuesToOpen(e) {
		return afterAllOthers + e.ahead() // or its payer's later orders would wait for it
	}
	s := e.sender
	distance := e.ahead()
	if now < s.movedAt.Add(2*max(Patience, p.BlockInterval())) {
		distance /= 1 + reachPerMove*s.moved
	}
	if distance == 0 && p.rationFor(&e.Payment, s.account.Balance) != "" && s.moved < ledger.PaidPerOverdraft {
		return 1
	}
	return distance
}
