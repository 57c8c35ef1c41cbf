package reset

import (
	"cmp"
	"math"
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
)

// fallback re-includes the payments of the orphans that the new fork has parted from. Every node
// reads those batches in order into its own pool, from its disk or by their hashes from peers. So
// a proposer takes nobody's word for what is owed, and voters can hold it to the same payments.
type fallback struct {
	replan bool
	// headers are those that came from peers. lacks are those that must come before an orphan can be planned.
	headers map[chain.Hash]chain.BatchHeader
	lacks   []chain.BatchRef
	known   map[chain.Hash]*parted
	// queue is what has not been fed to the pool, in the order that it is fetched.
	queue []*parted
	// feeding is on its way into the pool, and recent is kept for peers that are behind.
	feeding, recent []*parted
	fetching
	hold     hold
	refusals refusals

	// The chain's batches from before a node's history are unknown to it, so orphans among them may well have been
	// carried. It reads those in silence until it is sure: one brings a payment that is owed, or a peer offers them.
	sure bool
	// untold counts the batches that were queued meanwhile.
	untold int

	// coming says that more of the queue is here, or on offer.
	coming  bool
	counted chain.Time
	// starved is how long the chain has gone on since the queue last had a batch to feed.
	starved time.Duration
	// busyAt is when this node last had payments of the fallback on hand.
	busyAt chain.Time
	// open is how many were unsettled at the last step, and fed that more were being read. settledBy is the last block that may have settled any.
	open      int
	fed       bool
	settledBy chain.Height
}

// A parted batch is an orphan that can no longer be carried.
type parted struct {
	header chain.BatchHeader
	// fork is the abandoned one that it expires with.
	fork chain.Fork
	body []byte
	// here says that it is checked and in memory, or on disk if stored.
	here, stored, fed bool
	// skips says that it has given up waiting for its parent.
	skips bool
	// settled says that this node has deleted it. An unknown parent was then carried and pruned, or has had its wait.
	settled bool
	// index counts the batches that were known before it.
	index int
	// deleted says that this node lacks it, and that a peer calls it settled.
	deleted bool
	// behindGap is since when its parent has been so with no offer, and passesGap that this is long enough.
	behindGap chain.Time
	passesGap bool
	request
}

// Fallback is what the fallback asks of the next fresh batch.
type Fallback struct {
	// Active says that payments are owed, which go first and keep their nonces.
	Active bool
	// Only says that more are coming, whose nonces are not yet known, so no other payment may enter.
	Only bool
	// Hurry says that the batch should not wait for the block interval.
	Hurry bool
}

func newFallback() fallback {
	return fallback{replan: true, headers: map[chain.Hash]chain.BatchHeader{}, known: map[chain.Hash]*parted{}}
}

// Fallback returns the fallback's demands as of the last Step.
func (m *Machine) Fallback() Fallback {
	owed := m.in.Owed
	if m.carrying() {
		return Fallback{}
	}
	only := m.holdsBack()
	return Fallback{Active: only || owed > 0, Only: only, Hurry: owed >= m.cfg.MaxBatch}
}

// BatchLimit returns the most payments that the fallback lets the next fresh batch hold.
func (m *Machine) BatchLimit() int {
	if demands := m.Fallback(); demands.Only || demands.Hurry {
		return m.cfg.MaxBatch
	}
	return math.MaxInt
}

// ReadsFromDisk reports that this node is a holder of orphans that the fork has parted from.
func (m *Machine) ReadsFromDisk() bool { return m.fallback.onDisk != span{} }

// KeepsOrphans reports that batches which are off the chain may still be needed from the disk.
func (m *Machine) KeepsOrphans() bool {
	f := &m.fallback
	if !slices.ContainsFunc(m.orphans, func(o *orphan) bool { return !o.done }) {
		return false
	}
	return !m.outcomesAnchored() || f.replan || m.in.Owed > 0 || f.feeding != nil || m.owesFromDisk()
}

// owesFromDisk reports that this node holds orphans which it has yet to read, or whose payments may yet become ready.
// Others keep those only in memory, so it must be there for any that restart.
func (m *Machine) owesFromDisk() bool {
	return m.ReadsFromDisk() && len(m.orphans) > 0 && (m.in.Blocked > 0 || m.fallback.queuesStored())
}

func (f *fallback) queuesStored() bool {
	return slices.ContainsFunc(f.queue, func(b *parted) bool { return b.stored })
}

// outcomesAnchored reports that no reset can undo the carry, nor a block that has settled an owed payment.
func (m *Machine) outcomesAnchored() bool {
	final := m.in.Final
	return final.Fork == m.fork && !final.Carrying && final.Height >= m.fallback.settledBy
}

func (m *Machine) advanceFallback() {
	f := &m.fallback
	if f.replan && m.in.Published {
		m.planFallback()
	}
	m.offerUnread()
	m.findGaps()
	m.countHold(m.in.Now.Sub(cmp.Or(f.counted, m.in.Now)))
	if len(f.queue) == 0 || f.feeding != nil || m.in.Owed >= m.cfg.MaxBatch {
		f.starved = 0
	} else if m.in.Level {
		f.starved += max(min(m.in.Now, m.carry.countUntil).Sub(f.counted), 0)
	}
	f.counted = m.in.Now
	if f.starved >= holeWait {
		m.passHoles()
	}
	m.fetchParted()
	if f.sure {
		m.out.Parted, f.untold = f.untold, 0
	}
	if m.in.Level && f.feeding == nil {
		m.feedPool()
	}
	m.forgetRefusals()
	if f.fed || m.in.Owed+m.in.Blocked < f.open {
		f.settledBy = max(f.settledBy, m.in.Head.Height-m.in.OutOfReach)
	}
	f.open, f.fed = m.in.Owed+m.in.Blocked, f.feeding != nil
	if m.in.Owed > 0 || f.feeding != nil {
		f.busyAt = m.in.Now
	} else if !f.coming && m.reached(f.busyAt.Add(serveOn)) {
		f.forget(len(f.recent))
		if len(f.queue) == 0 && !f.replan && m.in.Blocked == 0 && m.outcomesAnchored() {
			f.sure, f.untold = false, 0
			for _, o := range m.orphans {
				o.done = o.done || o.planned
			}
		}
	}
}

// forget frees the oldest of the batches that are kept for peers.
func (f *fallback) forget(count int) {
	for _, b := range f.recent[:count] {
		b.body = nil
	}
	f.recent = f.recent[count:]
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
		for _, b := range slices.Backward(run) {
			b.index = len(f.known)
			f.known[b.header.ID()], f.queue = b, append(f.queue, b)
			if b.stored {
				f.onDisk = f.onDisk.with(b.header.Seq)
			}
		}
		if len(run) > 0 && run[0].header.Seq < o.Header.Tip.Seq { // their descendants were queued first
			slices.SortStableFunc(f.queue, func(a, b *parted) int { return cmp.Compare(a.header.Seq, b.header.Seq) })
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
		_, settled := m.in.Settled[ref.ID]
		run = append(run, &parted{header: b.Header, fork: o.Header.Fork, settled: settled, stored: b.Stored, here: b.Stored || b.Header.Count == 0})
		ref = b.Header.ParentRef()
	}
	return run, chain.BatchRef{}
}

// waits reports that a batch is held up by its parent, which it returns if the header is known.
func (f *fallback) waits(b *parted) (parent *parted, held bool) {
	if b.skips || b.passesGap {
		return nil, false
	}
	if parent = f.known[b.header.Parent]; parent != nil {
		return parent, !parent.fed
	}
	return nil, !b.settled && slices.Contains(f.lacks, b.header.ParentRef())
}

// passHoles lets each batch that can be had pass a parent that does not come. The parent stays in the queue, in case its holder returns.
func (m *Machine) passHoles() {
	f, servers := &m.fallback, m.servers()
	vain := m.askedInVain(servers)
	hopeful := func(b *parted) bool {
		return b.here || (vain[b] == 0 && len(serving(servers, b)) > 0)
	}
	for _, b := range f.queue {
		if parent, held := f.waits(b); held && hopeful(b) && (parent == nil || !hopeful(parent) || (b.stored && !parent.stored)) {
			b.skips = true
		}
	}
	// Those that were asked for in vain must not fill the window.
	slices.SortStableFunc(f.queue, func(a, b *parted) int { return cmp.Compare(vain[a], vain[b]) })
	f.starved, f.lookAt = 0, 0
}

// expire forgets the batches of forks whose payments can no longer pay.
func (f *fallback) expire(firstLive chain.Fork) {
	f.queue = slices.DeleteFunc(f.queue, func(b *parted) bool {
		b.fed = b.fork < firstLive
		return b.fed
	})
	f.replan = true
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

// feedPool tops the pool up. No batch passes its parent before holeWait is over.
func (m *Machine) feedPool() {
	f := &m.fallback
	room := batchesFed*m.cfg.MaxBatch - m.in.Owed
	if room <= 0 || !f.coming {
		return
	}
	f.queue = slices.DeleteFunc(f.queue, func(b *parted) bool {
		if _, held := f.waits(b); room > 0 && b.here && !held {
			room -= int(b.header.Count)
			b.fed, f.feeding = true, append(f.feeding, b)
			m.out.Feed = append(m.out.Feed, chain.Batch{Header: b.header, Body: b.body})
		}
		return b.fed
	})
}

// Fed ends a Feed, of whose payments so many were still owed.
func (m *Machine) Fed(owed int) {
	f := &m.fallback
	f.sure = f.sure || owed > 0
	m.earnHold(owed, len(f.feeding))
	f.recent, f.feeding, f.lookAt = append(f.recent, f.feeding...), nil, 0
	kept := 0
	for i, b := range slices.Backward(f.recent) {
		if kept += int(b.header.Count); kept > batchesKept*m.cfg.MaxBatch {
			f.forget(i)
			break
		}
	}
}
