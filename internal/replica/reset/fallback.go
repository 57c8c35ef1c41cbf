package reset

import (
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
	// holdBack is how far the fallback may fall behind before other payments are let past it. Each
	// orphan that brings owed payments buys back time, so a holder must keep up 20,000 a second.
	holdBack           = 4 * time.Second
	holdBackPerBatch   = 100 * time.Millisecond
	holdBackPerPayment = 50 * time.Microsecond
	// mostHeaders are fetched, newest first, since a hostile old set can make any number. At 30 batches
	// a second they reach back over an hour, and all payments before that have expired.
	mostHeaders = 1 << 17
	// insistRounds bounds the refusals of voters that know of orphans which the proposers can't get.
	insistRounds = 6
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
	// queue is what has not been fed to the pool, with each batch after its parent.
	queue []*parted
	// feeding is on its way into the pool, and recent is kept for peers that are behind.
	feeding, recent []*parted
	fetching

	// The chain's batches from before a node's history are unknown to it, so orphans among them may well have been
	// carried. It reads those in silence until it is sure: one brings a payment that is owed, or a peer offers them.
	sure bool
	// untold counts the batches that were queued meanwhile.
	untold int

	// coming says that more of the queue is here, or on offer.
	coming  bool
	behind  time.Duration
	counted chain.Time
	// busyAt is when this node last had payments of the fallback on hand.
	busyAt chain.Time
}

// A parted batch is an orphan that can no longer be carried.
type parted struct {
	header chain.BatchHeader
	parent *parted
	body   []byte
	// here says that it is checked and in memory, or on disk if stored.
	here, stored, fed bool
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

// A Comparison says how a proposed batch differs from the fallback's payments in the pool.
type Comparison struct {
	// Respends says that it takes the nonce of one, and Others that it holds anything else at all.
	Respends, Others bool
}

func newFallback() fallback {
	return fallback{replan: true, headers: map[chain.Hash]chain.BatchHeader{}, known: map[chain.Hash]*parted{}}
}

// Fallback returns the fallback's demands as of the last Step.
func (m *Machine) Fallback() Fallback {
	f, owed := &m.fallback, m.in.Owed
	if m.carrying() {
		return Fallback{}
	}
	only := f.sure && f.coming && f.behind < holdBack
	return Fallback{Active: only || owed > 0, Only: only, Hurry: owed >= m.cfg.MaxBatch}
}

// BatchLimit returns the most payments that the fallback lets the next fresh batch hold.
func (m *Machine) BatchLimit() int {
	if demands := m.Fallback(); demands.Only || demands.Hurry {
		return m.cfg.MaxBatch
	}
	return math.MaxInt
}

// JudgeFresh is the rule for a first proposal of a fresh batch. compare
// reports false while the batch has yet to be compared with the pool as it now is.
func (m *Machine) JudgeFresh(round chain.Round, compare func() (Comparison, bool)) Verdict {
	demands := m.Fallback()
	if !demands.Active || round >= insistRounds {
		return Accept
	}
	switch c, done := compare(); {
	case !done:
		return Wait
	case c.Respends:
		return Refuse
	case !c.Others || !demands.Only:
		return Accept
	case m.in.Owed < m.cfg.MaxBatch:
		return Wait // the proposer may have read further
	}
	return Refuse
}

// KeepsOrphans reports that batches which are off the chain may still be needed from the disk.
func (m *Machine) KeepsOrphans() bool {
	f := &m.fallback
	if !slices.ContainsFunc(m.orphans, func(o *orphan) bool { return !o.done }) {
		return false
	}
	return !m.carryAnchored() || f.replan || m.in.Owed > 0 || slices.ContainsFunc(f.queue, func(b *parted) bool { return b.stored })
}

func (m *Machine) carryAnchored() bool { return m.in.Final.Fork == m.fork && !m.in.Final.Carrying }

func (m *Machine) advanceFallback() {
	f := &m.fallback
	if f.replan && m.in.Published {
		m.planFallback()
	}
	if f.sure && f.coming && m.in.Owed < m.cfg.MaxBatch {
		f.behind = min(f.behind+m.in.Now.Sub(f.counted), holdBack)
	}
	f.counted = m.in.Now
	m.fetchParted()
	if f.sure {
		m.out.Parted, f.untold = f.untold, 0
	}
	if m.in.Level && f.feeding == nil {
		m.feedPool()
	}
	if m.in.Owed > 0 || f.feeding != nil {
		f.busyAt = m.in.Now
	} else if !f.coming && m.reached(f.busyAt.Add(serveOn)) {
		f.forget(len(f.recent))
		if len(f.queue) == 0 && !f.replan && m.carryAnchored() {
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

// planFallback queues the batches that lead from the chain to each orphan's tip.
func (m *Machine) planFallback() {
	f := &m.fallback
	f.replan, f.lacks, f.lookAt = false, nil, 0
	for _, o := range slices.Concat(m.orphans, m.carry.offers) {
		if o.planned || o.done || m.expired(o.Header.Fork) {
			continue
		}
		var run []*parted
		ref, anchored := o.Header.Tip, m.cfg.Anchor.Base(o.Header.Fork+1).Tip.Seq
		for o.planned = true; ref.Seq > anchored && f.known[ref.ID] == nil; {
			b, found := m.find(ref.ID)
			if !found && len(f.headers) < mostHeaders {
				o.planned, run, f.lacks = false, nil, append(f.lacks, ref)
			}
			if !found || b.Published || b.Header.Seq != ref.Seq {
				break
			}
			run = append(run, &parted{header: b.Header, stored: b.Stored, here: b.Stored || b.Header.Count == 0})
			ref = b.Header.ParentRef()
		}
		for _, b := range slices.Backward(run) {
			b.parent, f.known[b.header.ID()], f.queue = f.known[b.header.Parent], b, append(f.queue, b)
			if b.stored {
				f.onDisk = f.onDisk.with(b.header.Seq)
			}
		}
		o.parted = o.parted || len(run) > 0
		f.sure = f.sure || (len(run) > 0 && o.Header.Tip.Seq > m.in.Oldest)
		f.untold += len(run)
	}
}

func (m *Machine) find(id chain.Hash) (Batch, bool) {
	if b, found := m.cfg.Batches.Find(id); found {
		return b, true
	}
	header, found := m.fallback.headers[id]
	return Batch{Header: header}, found
}

// feedPool tops the pool up. No batch passes its parent, since a payment may spend what an earlier one brought.
func (m *Machine) feedPool() {
	f := &m.fallback
	room := batchesFed*m.cfg.MaxBatch - m.in.Owed
	if room <= 0 || !f.coming {
		return
	}
	f.queue = slices.DeleteFunc(f.queue, func(b *parted) bool {
		if room > 0 && b.here && (b.parent == nil || b.parent.fed) {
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
	f.behind = m.buyBack(f.behind, time.Duration(owed)*holdBackPerPayment, time.Duration(min(owed, len(f.feeding)))*holdBackPerBatch)
	f.recent, f.feeding, f.lookAt = append(f.recent, f.feeding...), nil, 0
	kept := 0
	for i, b := range slices.Backward(f.recent) {
		if kept += int(b.header.Count); kept > batchesKept*m.cfg.MaxBatch {
			f.forget(i)
			break
		}
	}
}
