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
	View    *view.View
	Book    *orphan.Book
	Roster  *reports.Roster
	Credits *view.Credits
	Peers   *peers.Table
	// Owes reports that the pool has an open payment of an orphan.
	Owes func(chain.Hash) bool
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
	// Afresh says that all will be read again. It comes before the rest, and ends any reading unanswered.
	Afresh bool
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
	takings takings
	wait    holeClock
	// counted is the time of the last Step outside a carry.
	counted   chain.Time
	pause     pause
	suspicion suspicion
	// unpaid says that the last feed brought many open payments, which have not been seen to pay.
	unpaid bool
	// fullUntil is the number of the last batch that owed payments were enough to fill.
	fullUntil uint64
}

// New returns the fallback of the view's fork.
func New(cfg Config) *Machine {
	m := &Machine{cfg: cfg, plan: plan{onChain: map[chain.BatchRef]chain.Fork{}}}
	m.startAfresh()
	return m
}

func (m *Machine) startAfresh() {
	cfg := m.cfg
	*m = Machine{
		cfg:     cfg,
		takings: takings{stored: map[chain.BatchRef]int{}, closed: m.in.Closed},
		plan: plan{
			backlog: newBacklog(min(cfg.MaxBatch, largestBatch)), view: cfg.View, book: cfg.Book, in: m.in,
			replan: true, headers: map[chain.Hash]chain.BatchHeader{}, onChain: m.onChain,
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

// Step acts on everything handed over so far. Nothing is read before a carry has ended.
func (m *Machine) Step(in Input, chainWentOnUntil chain.Time) Work {
	m.in, m.work = in, Work{}
	if m.view.Fork == 0 {
		return m.work
	}
	if m.view.Carrying() {
		m.suspectInCarry()
		return m.work
	}
	m.resume()
	if m.replan && in.Published {
		m.extend()
		m.Fetcher.Look()
	}
	m.Offer.offerUnread()
	m.Offer.findGaps(m.sources.heardGaps)
	settled := m.takings.step(m.view, &in, m.full)
	m.countWaits(chainWentOnUntil, settled)
	m.giveUpHoles()
	m.limitBlocked()
	m.Fetcher.step()
	if m.sure {
		m.work.Parted, m.untold = m.untold, 0
	}
	if in.Level && m.reading == idle && m.Fetcher.supply != dry {
		m.readParted()
	}
	m.reviewSuspicion()
	tip := m.view.Head.Tip.Seq
	if in.Level && in.Owed >= m.full {
		m.fullUntil = tip + 1
	}
	m.Guard.refusals.forget(cmp.Or(m.hold.lender, &m.cfg.Credits.Present), m.Demands(), in.Owed, tip, settled.keepsUp, m.Guard.givesWay())
	m.Keeper.step()
	if in.Owed > 0 || m.reading != idle {
		m.Offer.busyAt = m.view.Now
	} else if m.Fetcher.supply == dry && !m.awaits() && m.view.Reached(m.Offer.busyAt.Add(serveOn)) {
		m.Keeper.rest()
	}
	return m.work
}

// Stored takes a batch that may hold owed payments.
func (m *Machine) Stored(whole *chain.Batch) {
	if !m.Demands().Guards {
		return
	}
	paid := 0
	for i := range whole.Len() {
		if whole.Paid(i) {
			paid++
		}
	}
	m.takings.stored[whole.Header.Ref()] = paid
}

// countWaits takes the time since the last Step. None is lost while owed payments fill the batches, and pay.
func (m *Machine) countWaits(chainWentOnUntil chain.Time, settled settlement) {
	now, h := m.view.Now, &m.hold
	if m.reading != feeding { // a payment that leaves the reserve stands for its advance until it is settled
		h.reserved = max(m.in.Early, min(h.reserved, m.in.Early+m.in.Owed))
	}
	if m.holdsBack() {
		h.heldAt = now
	}
	passed := now.Sub(cmp.Or(m.counted, now))
	chainWentOn := min(max(chainWentOnUntil.Sub(m.counted), 0), passed)
	if m.in.Owed >= m.full {
		h.filled, h.cameAt, passed = h.filled+passed, h.cameAt.Add(passed), 0 // nobody reads on meanwhile
	}
	if settled.closed > 0 {
		if !settled.pays {
			earned := min(settled.earned, h.filled) // or one fee would revive a hold that has run out
			passed, settled.earned = passed+h.filled-earned, settled.earned-earned
		}
		h.filled, m.unpaid = 0, m.unpaid && !settled.pays
	}
	if m.awaits() {
		passed -= h.advance(min(passed, chainWentOn))
	}
	anyHeld := h.heldLately(now) || slices.ContainsFunc(m.sources.All(), func(p *reports.Reporter) bool { return p.Holds && m.sources.Lately(p) })
	h.count(passed, m.awaits(), anyHeld)
	if settled.closed > 0 {
		h.earn(settled.earned)
		if !settled.pays && h.lender != nil {
			h.borrow(h.lender, false) // the next orphan could not be read sooner
		}
	}
	if len(m.queue) == 0 || m.reading == feeding || m.in.Owed >= m.full {
		m.wait.starved = 0
	} else if m.in.Level {
		m.wait.run(chainWentOn)
		m.wait.starved = min(m.wait.starved, now.Sub(m.Fetcher.transfer.flowedAt))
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

// Fed ends a Feed or a Reserve, of whose payments so many were not settled.
func (m *Machine) Fed(open int) {
	m.sure = m.sure || open > 0
	m.Fetcher.Look()
	if m.reading == feeding {
		m.unpaid = 2*open >= m.full
	}
	for _, b := range m.firstRead {
		m.hold.cameAt = m.view.Now
		m.hold.borrow(m.cfg.Credits.For(m.view, b.fork), m.reading == feeding)
	}
	if m.reading == feeding && slices.ContainsFunc(m.firstRead, m.shelf.follows) {
		m.shelf.unshelve(&m.backlog)
	}
	m.endReading(m.cfg.Owes)
}

// awaits reports that more owed payments may be on their way. A node that passes orphans on offers only those that it has read.
func (m *Machine) awaits() bool {
	if !m.sure || m.Fetcher.supply != dry {
		return m.sure
	}
	return !m.view.Reached(m.hold.cameAt.Add(holdBack)) && (m.replan || m.anyUnread())
}

func (m *Machine) holdsBack() bool { return m.pause.holds || (m.awaits() && m.hold.lasts()) }

// hurries also holds for the rest that full batches leave, since all other payments wait behind it.
func (m *Machine) hurries(in *Input) bool {
	return in.Owed >= m.full || (in.Owed > 0 && m.fullUntil > 0 && m.view.Head.Tip.Seq == m.fullUntil && !m.awaits())
}

// Demands returns them as of the last Step. In a carry they are what an earlier fork has left, and bind the batch that ends it.
func (m *Machine) Demands() Demands {
	in, holds := &m.in, m.holdsBack() || m.suspectsBy(ownCertificate)
	only := holds || m.suspectsBy(hearsay)
	return Demands{
		Active: only || in.Owed > 0, Only: only, Hurry: m.hurries(in) && !m.view.Carrying(),
		Guards: holds || in.unsettled() > 0 || m.Keeper.anyBlocked() || m.reading == reserving,
	}
}
