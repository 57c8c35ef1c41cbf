package reset

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// largestBatch can be built, spread and checked well within a round, with nothing sent ahead of it.
	largestBatch = 1 << 17
	// batchesFed is how many full batches of payments the pool is kept supplied with.
	// With two, the next block is ready the moment that the last one commits.
	batchesFed = 2
	// mostHeaders are fetched, newest first, since a hostile old set can make any number. At 30 batches
	// a second they reach back over an hour, and all payments before that have expired.
	mostHeaders = 1 << 17
	// holeWait is how long the chain goes on, with nothing to feed, before batches pass a missing one. They wait at all
	// since a payment may spend what an earlier one brought.
	holeWait = carryWait
	// unpaidRest leaves some batches to other payments, between readings that pay for no hold.
	unpaidRest = 2 * time.Second
)

// fallback re-includes the payments of the orphans that the new fork has parted from. Every node
// reads those batches in order into its own pool, from its disk or by their hashes from peers. So
// a proposer takes nobody's word for what is owed, and voters can hold it to the same payments.
type fallback struct {
	backlog
	fetching
	hold     hold
	refusals refusals
	outcomes outcomes

	replan bool
	// headers are those that came from peers.
	headers map[chain.Hash]chain.BatchHeader

	// The chain's batches from before a node's history are unknown to it, so orphans among them may well have been
	// carried. It reads those in silence until it is sure: one brings a payment that is owed, or a peer offers them.
	sure bool
	// untold counts the batches that were queued meanwhile.
	untold int

	supply supply
	// starved is how long the chain has gone on since the queue last had a batch to feed, as of counted.
	starved time.Duration
	counted chain.Time
	// busyAt is when this node last had payments of the fallback on hand.
	busyAt chain.Time
	// unpaid says that the last feed brought many open payments, of which few will pay a fee.
	unpaid bool
	// fullUntil is the number of the last batch that owed payments were enough to fill.
	fullUntil uint64
}

// A supply is what can be had of the backlog, here or from peers.
type supply uint8

const (
	dry supply = iota
	// flowing batches come in order, and in time.
	flowing
	// stalled ones come late, or only from beyond a hole. They are then read in any order, for their nonces.
	stalled
)

// outcomes follows the blocks that settle the fallback's payments.
type outcomes struct {
	// open is how many were unsettled at the last step, and wasReading that more were being read.
	open       int
	wasReading bool
	// settledBy is the last block that may have settled any.
	settledBy chain.Height
}

func (o *outcomes) note(in *Input, reading bool) {
	if o.wasReading || in.unsettled() < o.open {
		o.settledBy = max(o.settledBy, in.Head.Height-in.OutOfReach)
	}
	o.open, o.wasReading = in.unsettled(), reading
}

func newFallback(full int) fallback {
	return fallback{backlog: newBacklog(full), replan: true, headers: map[chain.Hash]chain.BatchHeader{}}
}

// awaits reports that more owed payments may be on their way.
func (f *fallback) awaits() bool { return f.sure && f.supply != dry }

func (f *fallback) holdsBack() bool { return f.awaits() && f.hold.lasts() }

// hurries also holds for the rest that full batches leave, since all other payments wait behind it.
func (f *fallback) hurries(in *Input) bool {
	return in.Owed >= f.full || (in.Owed > 0 && f.fullUntil > 0 && in.Head.Tip.Seq == f.fullUntil && !f.awaits())
}

// ReadsFromDisk reports that this node is a holder of orphans that the fork has parted from.
func (m *Machine) ReadsFromDisk() bool { return m.fallback.onDisk != span{} }

// KeepsOrphans reports that batches which are off the chain may still be needed from the disk.
func (m *Machine) KeepsOrphans() bool {
	f := &m.fallback
	if !slices.ContainsFunc(m.orphans, func(o *orphan) bool { return !o.done }) {
		return false
	}
	return !m.outcomesAnchored() || f.replan || m.in.Owed > 0 || f.reading != idle || m.owesFromDisk()
}

// owesFromDisk reports that this node holds orphans which it has yet to read, or whose payments may yet become ready.
// Others keep those only in memory, so it must be there for any that restart.
func (m *Machine) owesFromDisk() bool {
	return m.ReadsFromDisk() && len(m.orphans) > 0 && (m.anyBlocked() || m.fallback.queuesStored())
}

func (m *Machine) anyBlocked() bool { return m.in.Blocked+len(m.fallback.shelf.batches) > 0 }

// outcomesAnchored reports that no reset can undo the carry, nor a block that has settled an owed payment.
func (m *Machine) outcomesAnchored() bool {
	final := m.in.Final
	return final.Fork == m.fork && !final.Carrying && final.Height >= m.fallback.outcomes.settledBy
}

func (m *Machine) advanceFallback() {
	f := &m.fallback
	if f.replan && m.in.Published {
		m.planFallback()
	}
	m.offerUnread()
	m.findGaps()
	m.countWaits()
	if f.starved >= holeWait {
		servers := m.servers()
		f.passHoles(m.askedInVain(servers), func(b *parted) bool { return len(serving(servers, b)) > 0 })
		f.starved, f.lookAt = 0, 0
	}
	if f.hold.advanced >= holeWait && f.reading == idle {
		// A liar that drips the hole, or offers more and more of it, must not outlast the hold.
		f.passHoles(nil, func(*parted) bool { return false })
	}
	m.limitBlocked()
	m.fetchParted()
	if f.sure {
		m.out.Parted, f.untold = f.untold, 0
	}
	if m.in.Level && f.reading == idle && f.supply != dry {
		m.readParted()
	}
	if m.in.Level && m.in.Owed >= f.full {
		f.fullUntil = m.in.Head.Tip.Seq + 1
	}
	f.refusals.forget(&m.credit, m.Fallback(), &m.in, f.full, m.givesWay())
	f.outcomes.note(&m.in, f.reading != idle)
	if m.in.Owed > 0 || f.reading != idle {
		f.busyAt = m.in.Now
	} else if f.supply == dry && m.reached(f.busyAt.Add(serveOn)) {
		m.restFallback()
	}
}

// countWaits takes the time since the last Step. None is lost while owed payments fill the batches.
func (m *Machine) countWaits() {
	f, now := &m.fallback, m.in.Now
	if f.reading != feeding { // or payments could leave the reserve before they have repaid their advance
		f.hold.reserved = m.in.Early
	}
	if f.holdsBack() {
		f.hold.heldAt = now
	}
	plenty, chainWentOn := m.in.fills(f.full), max(min(now, m.carry.countUntil).Sub(f.counted), 0)
	if !plenty {
		passed := now.Sub(cmp.Or(f.counted, now))
		if f.awaits() {
			passed -= f.hold.advance(min(passed, chainWentOn))
		}
		anyHeld := f.hold.heldLately(now) || slices.ContainsFunc(m.peers.list, func(p *peer) bool { return p.holds && m.lately(p) })
		f.hold.count(passed, f.awaits(), anyHeld)
	}
	if len(f.queue) == 0 || f.reading == feeding || m.in.Owed >= f.full {
		f.starved = 0
	} else if m.in.Level {
		f.starved += chainWentOn
	}
	f.counted = now
}

// restFallback frees what was kept for peers, and lets the orphans go if nothing is left of them.
func (m *Machine) restFallback() {
	f := &m.fallback
	f.forget(len(f.recent))
	if len(f.queue) == 0 && !f.replan && !m.anyBlocked() && m.outcomesAnchored() {
		f.sure, f.untold = false, 0
		for _, o := range m.orphans {
			o.done = o.done || o.planned
		}
	}
}

// planFallback queues the batches that lead from the chain to each orphan's tip, as far as their headers are known.
func (m *Machine) planFallback() {
	f := &m.fallback
	f.replan, f.lacks, f.lookAt = false, nil, 0
	for _, o := range slices.Concat(m.orphans, m.carry.offers) {
		if o.planned || o.done || m.expired(o.Header.Fork) {
			continue
		}
		run, lacks := m.partedUpTo(o)
		o.planned = lacks.ID.IsZero()
		if !o.planned && !slices.Contains(f.lacks, lacks) {
			f.lacks = append(f.lacks, lacks)
		}
		f.add(run, len(run) > 0 && run[0].header.Seq < o.Header.Tip.Seq)
		for _, b := range run {
			if b.stored {
				f.onDisk = f.onDisk.with(b.header.Seq)
			}
		}
		o.parted = o.parted || len(run) > 0
		f.sure = f.sure || (len(run) > 0 && o.Header.Tip.Seq > m.in.Oldest)
		f.untold += len(run)
	}
}

// partedUpTo returns an orphan's batches that are off the chain and new here, newest first, and any header that it lacks.
func (m *Machine) partedUpTo(o *orphan) (run []*parted, lacks chain.BatchRef) {
	f := &m.fallback
	for ref, anchored := o.Header.Tip, m.cfg.Anchor.Base(o.Header.Fork+1).Tip.Seq; ref.Seq > anchored; {
		if known := f.known[ref.ID]; known != nil && known.header.Seq == ref.Seq {
			ref = known.header.ParentRef()
			continue
		}
		b, found := m.find(ref.ID)
		if !found && len(f.headers) < mostHeaders {
			return run, ref
		}
		if !found || b.Published || b.Header.Seq != ref.Seq {
			break
		}
		next := &parted{header: b.Header, fork: o.Header.Fork, stored: b.Stored}
		if b.Stored || b.Header.Count == 0 {
			next.stage = inHand
		}
		run = append(run, next)
		ref = b.Header.ParentRef()
	}
	return run, chain.BatchRef{}
}

// find takes a settled orphan for a stored one, in which a read finds nothing.
func (m *Machine) find(id chain.Hash) (Batch, bool) {
	b, found := m.cfg.Batches.Find(id)
	if header, settled := m.in.Settled[id]; settled {
		b.Header, b.Stored, found = header, true, true
	}
	if found {
		return b, true
	}
	header, found := m.fallback.headers[id]
	return Batch{Header: header}, found
}

// limitBlocked shelves what the pool has no room for. It has that read again when many others have been freed, and from time to time.
func (m *Machine) limitBlocked() {
	switch f := &m.fallback; {
	case f.reading != idle || !m.in.Level:
	case m.in.Blocked > MostBlocked && m.in.Owed == 0:
		f.reading, m.out.Shelve = shelving, true
	case len(f.shelf.batches) > 0 && (m.in.Blocked < f.shelf.kept/2 || m.reached(f.shelf.at.Add(shelfWait))):
		f.unshelve()
		f.lookAt = 0
	}
}

// Shelved ends a Shelve, which has let some orphans go and kept so many payments.
func (m *Machine) Shelved(orphans []chain.Hash, kept int) {
	m.fallback.shelve(orphans, kept, m.in.Now)
	m.fallback.lookAt = 0
}

// readParted tops the pool up. No batch is fed ahead of its parent before holeWait is over, but its nonces are reserved at once.
func (m *Machine) readParted() {
	f := &m.fallback
	if m.in.Blocked > MostBlocked || (f.unpaid && !f.hold.lasts() && (m.in.Owed > 0 || !m.reached(f.busyAt.Add(unpaidRest)))) {
		return
	}
	if room := batchesFed*f.full - m.in.Owed; room > 0 {
		m.out.Feed = f.feed(room)
	}
	if f.reading == idle && f.supply == stalled {
		m.out.Reserve = f.reserve(m.roomAhead())
	}
}

// roomAhead is how many more payments may be read ahead of a hole.
func (m *Machine) roomAhead() int {
	if m.in.Owed >= m.fallback.full {
		return 0
	}
	return mostReserved - m.in.Early
}

// Fed ends a Feed or a Reserve, of whose payments so many were not settled. paying counts those that a Feed has made ready, and that will pay a fee.
func (m *Machine) Fed(open, paying int) {
	f := &m.fallback
	f.sure, f.lookAt = f.sure || open > 0, 0
	if f.reading == reserving {
		paying = open // they buy their time in advance
	} else {
		f.hold.earn(&m.credit, paying, min(open, f.batches))
		f.unpaid = 2*(open-paying) >= max(f.full, open)
	}
	f.hold.excuse(&m.credit, max(f.newlyRead()-paying, 0))
	f.endReading()
}
