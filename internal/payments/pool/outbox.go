package pool

import (
	"math"
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/calendar"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// leastHanded payments swamp no owner, so small batches fill without a slow start.
	leastHanded = 500
	// afterAllOthers is more blocks than any payment is away.
	afterAllOthers = 1 << 32
	// Each beat earns rankedPerBeat, and each payment that comes or leaves rankedPerPayment, toward ranking all again.
	rankedPerBeat    = 1 << 13
	rankedPerPayment = 2
)

// An outbox has the payments that are due at an owner. Every node may hold the same backlog, and if all
// handed it over at once, its owner would have no time to vote. So blocks set the pace.
type outbox struct {
	// entries are in order of age, with some that have left. They and their marks of being queued need only the hand-overs' turn.
	entries []*entry
	ranking
	// sent counts those that have gone to peers since the last block, and paid the clients' payments that it took.
	sent, paid int
}

// A ranking orders an outbox that is longer than the pace allows. It outlasts the beat, so that none costs all that waits.
type ranking struct {
	// ranked counts the first entries, which these two have by their indexes.
	ranked  int
	soonest calendar.Calendar[uint64, int]
	// passed could pay at once, but for younger ones.
	passed []int
	earned int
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
		p.restartRanking()
		return
	}
	o.earned += rankedPerBeat
	if o.earned >= len(o.entries) {
		p.restartRanking()
	}
	if o.sent >= until {
		return
	}
	p.rank(now)
	// The oldest may be junk, so they get only half of the growth.
	for oldest := (until - o.sent) * growth / 2 / (growth + o.paid); o.sent < until && o.soonest.Len() > 0; {
		due := o.takeSoonest(until-o.sent, &oldest)
		p.send(now, due, math.MaxInt, owners)
	}
}

// restartRanking also forgets the entries that have left.
func (p *Pool) restartRanking() {
	o := &p.handovers.outbox
	kept := o.entries[:0]
	for i := range inStretches(p, o.entries, warmEntries) {
		if e := o.entries[i]; !e.gone && e.queued() {
			kept = append(kept, e)
		}
	}
	o.entries, o.ranking = slices.Delete(o.entries, len(kept), len(o.entries)), ranking{}
}

// rank takes in the entries that have come since the last call.
func (p *Pool) rank(now chain.Time) {
	o := &p.handovers.outbox
	fresh := o.entries[o.ranked:]
	if o.ranked > 0 {
		o.earned += rankedPerPayment * len(fresh)
	}
	for i := range inStretches(p, fresh, warmEntries) {
		e := fresh[i]
		if e.gone {
			continue
		}
		away := p.blocksAway(now, e)
		rounded := max(bits.Len64(away)-7, 0) // or a long chain would have a date for each payment
		o.soonest.Add(away>>rounded<<rounded, o.ranked+i)
		if away > 0 && (isOrder(&e.Payment) || e.Nonce < e.sender.gap) {
			o.passed = append(o.passed, o.ranked+i)
		}
	}
	o.ranked = len(o.entries)
}

// takeSoonest returns about so much room. It ranks up to oldest of the passed ones first, or younger ones would pass them for ever.
func (o *outbox) takeSoonest(room int, oldest *int) (due []*entry) {
	for room > 0 && o.soonest.Len() > 0 && len(due) < stretch {
		away, index := o.soonest.First()
		isPassed := *oldest > 0 && len(o.passed) > 0 && (away > 0 || o.passed[0] < index)
		if isPassed {
			index, o.passed = o.passed[0], o.passed[1:]
		} else {
			o.soonest.Take(away, 1)
		}
		if e := o.entries[index]; !e.gone && e.queued() {
			due, room = append(due, e), room-e.Room()
			if isPassed {
				*oldest--
			}
		}
	}
	return due
}

// send hands on payments of the outbox, until so many have gone to peers since the last block.
func (p *Pool) send(now chain.Time, due []*entry, until int, owners Owners) {
	for i := range inStretches(p, due, warmEntries) {
		if p.handovers.outbox.sent >= until {
			return
		}
		if e := due[i]; !e.gone && e.queued() {
			p.handOn(now, e, owners)
			if !e.queued() {
				p.handovers.outbox.earned += rankedPerPayment
			}
		}
	}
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
