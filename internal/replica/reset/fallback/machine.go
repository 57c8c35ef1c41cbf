// Package fallback re-includes the payments of the orphans that a new fork has parted from. Every node
// reads those batches in order into its own pool, from its disk or by their hashes from peers. So
// a proposer takes nobody's word for what is owed, and voters can hold it to the same payments.
package fallback

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

const (
	// largestBatch can be built, spread and checked well within a round, with nothing sent ahead of it.
	largestBatch = 1 << 17
	// unpaidRest leaves some batches to other payments, between readings that pay for no hold.
	unpaidRest = 2 * time.Second
)

// Config is what a Machine reads, and whom it asks.
type Config struct {
	View   *view.View
	Book   *orphan.Book
	Roster *reports.Roster
	Credit *view.Credit
	Peers  *peers.Table
	// MaxBatch is the ledger's rule. The fallback calls a batch full at largestBatch, if that is less.
	MaxBatch int
}

// Work is what a Step leaves for the Worker.
type Work struct {
	// Feed goes into the pool in order, and is answered by a call of Fed. A batch with no body is on disk.
	Feed []chain.Batch
	// Reserve is like Feed, but the pool only keeps the payments' nonces from rivals, until a Feed has those batches.
	Reserve []chain.Batch
	// Shelve asks the pool to let its newest orphans go, and is answered by a call of Shelved.
	Shelve bool
	// Parted is how many more orphans have just become the fallback's.
	Parted int
}

// A Machine decides when to read the backlog, and how long other payments wait for it.
type Machine struct {
	Fetcher Fetcher
	Offer   Offer
	Guard   Guard
	Keeper  Keeper

	plan
	cfg     Config
	sources sources
	hold    hold
	shelf   shelf
	work    Work
	// starved is how long the chain has gone on since the queue last had a batch to feed, as of counted.
	starved time.Duration
	counted chain.Time
	// unpaid says that the last feed brought many open payments, of which few will pay a fee.
	unpaid bool
	// fullUntil is the number of the last batch that owed payments were enough to fill.
	fullUntil uint64
}

// New returns the fallback of the view's fork.
func New(cfg Config) *Machine {
	m := &Machine{cfg: cfg}
	m.Open()
	return m
}

// Open starts on a new fork.
func (m *Machine) Open() {
	cfg := m.cfg
	*m = Machine{
		cfg: cfg,
		plan: plan{
			backlog: newBacklog(min(cfg.MaxBatch, largestBatch)), view: cfg.View, book: cfg.Book, in: m.in,
			replan: true, headers: map[chain.Hash]chain.BatchHeader{},
		},
		sources: sources{Roster: cfg.Roster, gaps: map[*reports.Reporter]*gaps{}},
		Fetcher: Fetcher{plan: &m.plan, table: cfg.Peers, sources: &m.sources, hold: &m.hold},
		Offer:   Offer{plan: &m.plan, keeper: &m.Keeper},
		Guard:   Guard{plan: &m.plan, roster: cfg.Roster, demands: m.Demands},
		Keeper:  Keeper{plan: &m.plan, shelf: &m.shelf},
	}
}

// SetMaxBatch takes the ledger's rule in force.
func (m *Machine) SetMaxBatch(payments int) {
	m.cfg.MaxBatch, m.full = payments, min(payments, largestBatch)
}

// BookChanged says that a certificate has come.
func (m *Machine) BookChanged() { m.replan = true }

// Expire forgets the batches of the forks before one.
func (m *Machine) Expire(firstLive chain.Fork) {
	m.shelf.expire(firstLive)
	m.expire(firstLive)
	m.replan = true
}

// Step acts on everything handed over so far. There is nothing to do before a carry has ended.
func (m *Machine) Step(in Input, chainWentOnUntil chain.Time) Work {
	m.in, m.work = in, Work{}
	if m.view.Fork == 0 || m.view.Carrying() {
		return m.work
	}
	if m.replan && in.Published {
		m.extend()
		m.Fetcher.Look()
	}
	m.Offer.offerUnread()
	m.Offer.findGaps(m.sources.heardGaps)
	m.countWaits(chainWentOnUntil)
	m.giveUpHoles()
	m.limitBlocked()
	m.Fetcher.step()
	if m.sure {
		m.work.Parted, m.untold = m.untold, 0
	}
	if in.Level && m.reading == idle && m.Fetcher.supply != dry {
		m.readParted()
	}
	tip := m.view.Head.Tip.Seq
	if in.Level && in.Owed >= m.full {
		m.fullUntil = tip + 1
	}
	m.Guard.refusals.forget(m.cfg.Credit, m.Demands(), &in, tip, m.full, m.Guard.givesWay())
	m.Keeper.step()
	if in.Owed > 0 || m.reading != idle {
		m.Offer.busyAt = m.view.Now
	} else if m.Fetcher.supply == dry && m.view.Reached(m.Offer.busyAt.Add(serveOn)) {
		m.Keeper.rest()
	}
	return m.work
}

func (m *Machine) giveUpHoles() {
	if m.starved >= holeWait {
		servers := m.sources.servers()
		m.passHoles(m.sources.askedInVain(&m.backlog, servers), func(b *parted) bool { return len(m.sources.serving(servers, b)) > 0 })
		m.starved = 0
		m.Fetcher.Look()
	}
	if m.hold.advanced >= holeWait && m.reading == idle {
		// A liar that drips the hole, or offers more and more of it, must not outlast the hold.
		m.passHoles(nil, func(*parted) bool { return false })
	}
}

// countWaits takes the time since the last Step. None is lost while owed payments fill the batches.
func (m *Machine) countWaits(chainWentOnUntil chain.Time) {
	now := m.view.Now
	if m.reading != feeding { // or payments could leave the reserve before they have repaid their advance
		m.hold.reserved = m.in.Early
	}
	if m.holdsBack() {
		m.hold.heldAt = now
	}
	plenty, chainWentOn := m.in.fills(m.full), max(min(now, chainWentOnUntil).Sub(m.counted), 0)
	if !plenty {
		passed := now.Sub(cmp.Or(m.counted, now))
		if m.awaits() {
			passed -= m.hold.advance(min(passed, chainWentOn))
		}
		anyHeld := m.hold.heldLately(now) || slices.ContainsFunc(m.sources.All(), func(p *reports.Reporter) bool { return p.Holds && m.sources.Lately(p) })
		m.hold.count(passed, m.awaits(), anyHeld)
	}
	if len(m.queue) == 0 || m.reading == feeding || m.in.Owed >= m.full {
		m.starved = 0
	} else if m.in.Level {
		m.starved += chainWentOn
	}
	m.counted = now
}

// limitBlocked shelves what the pool has no room for. It has that read again when many others have been freed, and from time to time.
func (m *Machine) limitBlocked() {
	switch {
	case m.reading != idle || !m.in.Level:
	case m.in.Blocked > mostBlocked && m.in.Owed == 0:
		m.reading, m.work.Shelve = shelving, true
	case len(m.shelf.batches) > 0 && (m.in.Blocked < m.shelf.kept/2 || m.view.Reached(m.shelf.at.Add(shelfWait))):
		m.shelf.unshelve(&m.backlog)
		m.Fetcher.Look()
	}
}

// Shelved ends a Shelve, which has let some orphans go and kept so many payments.
func (m *Machine) Shelved(orphans []chain.Hash, kept int) {
	m.shelf.shelve(&m.backlog, orphans, kept, m.view.Now)
	m.Fetcher.Look()
}

// readParted tops the pool up. No batch is fed ahead of its parent before holeWait is over, but its nonces are reserved at once.
func (m *Machine) readParted() {
	if m.in.Blocked > mostBlocked || (m.unpaid && !m.hold.lasts() && (m.in.Owed > 0 || !m.view.Reached(m.Offer.busyAt.Add(unpaidRest)))) {
		return
	}
	if room := batchesFed*m.full - m.in.Owed; room > 0 {
		m.work.Feed = m.feed(room)
	}
	if m.reading == idle && m.Fetcher.supply == stalled {
		m.work.Reserve = m.reserve(m.Fetcher.roomAhead())
	}
}

// ForkOf returns the abandoned fork of a batch that the last Step has given to be fed.
func (m *Machine) ForkOf(orphan chain.Hash) chain.Fork { return m.known[orphan].fork }

// Fed ends a Feed or a Reserve, of whose payments so many were not settled. paying counts those that a Feed has made ready, and that will pay a fee.
func (m *Machine) Fed(open, paying int) {
	m.sure = m.sure || open > 0
	m.Fetcher.Look()
	if m.reading == reserving {
		paying = open // they buy their time in advance
	} else {
		m.hold.earn(m.cfg.Credit, paying, min(open, m.batches))
		m.unpaid = 2*(open-paying) >= max(m.full, open)
	}
	m.hold.excuse(m.cfg.Credit, max(m.newlyRead()-paying, 0))
	if m.reading == feeding && slices.ContainsFunc(m.firstRead, m.shelf.follows) {
		m.shelf.unshelve(&m.backlog)
	}
	m.endReading()
}

// awaits reports that more owed payments may be on their way.
func (m *Machine) awaits() bool { return m.sure && m.Fetcher.supply != dry }

func (m *Machine) holdsBack() bool { return m.awaits() && m.hold.lasts() }

// hurries also holds for the rest that full batches leave, since all other payments wait behind it.
func (m *Machine) hurries(in *Input) bool {
	return in.Owed >= m.full || (in.Owed > 0 && m.fullUntil > 0 && m.view.Head.Tip.Seq == m.fullUntil && !m.awaits())
}

// Demands returns them as of the last Step.
func (m *Machine) Demands() Demands {
	if m.view.Carrying() {
		return Demands{}
	}
	in, only := &m.in, m.holdsBack()
	return Demands{
		Active: only || in.Owed > 0, Only: only, Hurry: m.hurries(in),
		Guards: only || in.unsettled() > 0 || m.Keeper.anyBlocked() || m.reading == reserving,
	}
}
