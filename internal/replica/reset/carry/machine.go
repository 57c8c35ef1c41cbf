// Package carry works out which orphans a new fork must take over before any fresh batch. It says what
// to fetch and propose, which blocks may be voted for meanwhile, and when a wait has run out.
package carry

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// Config is what a Machine reads.
type Config struct {
	View   *view.View
	Book   *orphan.Book
	Roster *reports.Roster
	// Latest returns the latest time at which the node has saved a block, though its clock may have fallen back since.
	Latest func() chain.Time
	Credit *view.Credit
	// IdlePace is the time between blocks that leave the tip alone.
	IdlePace func() time.Duration
	// Told returns what the reports of a quorum of the old set are worth.
	Told func() reports.Weight
}

// A phase says what the route is chosen from.
type phase uint8

const (
	// A waiting carry goes by every certificate that is known.
	waiting phase = iota
	// A closed one has used up carryWait. It goes by the legs that were held at that time, so
	// nothing that an old set certifies or serves later can change what this node insists on.
	closed
)

// A Machine is one node's carry.
type Machine struct {
	Dates   Dates
	Demands Demands

	cfg       Config
	view      *view.View
	book      *orphan.Book
	batches   holdings
	borrowing bool

	phase phase
	fixed []leg
	// route is what this node insists on, and held is how much of its path is here.
	route route
	held  int
	// stale says that the head, the orphans or the known headers have changed.
	stale bool

	clock    clock
	heritage heritage
	givenUp  map[chain.BatchRef]bool
	timeouts int
	// gaveUp is for the present Step.
	gaveUp chain.BatchRef
}

// New returns the carry of the view's fork.
func New(cfg Config) *Machine {
	m := &Machine{cfg: cfg}
	m.Open()
	return m
}

// Open starts on a new fork.
func (m *Machine) Open() {
	cfg := m.cfg
	*m = Machine{
		Dates: Dates{cfg.View, cfg.Book, cfg.Roster, cfg.Latest}, Demands: Demands{view: cfg.View, book: cfg.Book, roster: cfg.Roster},
		cfg: cfg, view: cfg.View, book: cfg.Book, batches: holdings{cfg.View.Batches}, borrowing: m.borrowing, heritage: m.heritage,
		stale: true, givenUp: map[chain.BatchRef]bool{},
	}
}

// Changed says that the head or the orphans have changed, or that batch headers have been learned, forgotten or found invalid.
func (m *Machine) Changed() { m.stale = true }

// Committing says that a block of the new fork is about to become the view's head.
func (m *Machine) Committing(now chain.Time) {
	m.countTime(now)
	m.clock.counted, m.clock.countUntil, m.stale = now, now.Add(m.cfg.IdlePace()+commitGap), true
}

// Step runs the waits. borrowing says that the state at the target is arriving in place of the orphans.
// It returns a batch that it has just stopped waiting for, or zero.
func (m *Machine) Step(borrowing bool) chain.BatchRef {
	m.borrowing, m.gaveUp = borrowing, chain.BatchRef{}
	if m.view.Carrying() {
		m.advance()
	}
	return m.gaveUp
}

func (m *Machine) advance() {
	if m.clock.countUntil == 0 && m.view.Head.Fork == m.view.Fork {
		m.Committing(m.view.Now) // the head came from the disk or from the anchor
	}
	m.refreshRoute()
	m.countTime(m.view.Now)
	m.cfg.Credit.NoteOverrun(m.clock.spent - reportWait)
	missing := m.missing()
	if !missing.ID.IsZero() && m.clock.behind >= fetchWait {
		m.giveUp(missing)
	}
	if m.phase == waiting && m.clock.spent >= carryWait {
		m.closeCarry()
	}
	m.Demands.findProbes(m.missing().ID.IsZero())
	if m.view.Reached(m.clock.countUntil) {
		return
	}
	if m.phase == waiting {
		m.view.Reached(m.view.Now.Add(carryWait - m.clock.spent))
	}
	if m.clock.waited < reportWait {
		m.view.Reached(m.view.Now.Add(reportWait - m.clock.waited))
	}
	if !missing.ID.IsZero() {
		m.view.Reached(m.view.Now.Add(fetchWait - m.clock.behind))
	}
}

// countTime reads no status, so no peer can hurry it. A node that lacks the tip itself, or has it
// by a loan that may yet be taken back, is still catching up, and has not begun to wait for orphans.
func (m *Machine) countTime(now chain.Time) {
	passed := m.clock.tick(now, m.awaitsHeritage())
	if !m.batches.Holds(m.view.Head.Tip) || m.borrowing || (m.held > 0 && m.batches.lent(m.view.Head.Tip) && m.batches.lent(m.route.path[0])) {
		return
	}
	passed = m.clock.checking.lessOwnChecks(m.batches, m.missing(), passed)
	m.clock.spent += passed
	if !m.missing().ID.IsZero() {
		m.clock.behind += passed
	} else if m.held > 0 && m.batches.borrowed(m.route.path[m.held-1]) {
		m.clock.onLoan += passed
	}
}

// closeCarry ends all waits, and fixes the orphans that this node insists on.
func (m *Machine) closeCarry() {
	for _, l := range m.legs() {
		path, _ := m.batches.Between(m.view.Head.Tip, l.tip)
		if held := m.batches.heldOf(path); held > 0 {
			m.fixed = append(m.fixed, leg{l.cert, path[held-1]})
		}
	}
	if missing := m.missing(); !missing.ID.IsZero() {
		m.giveUp(missing)
	}
	m.phase, m.stale = closed, true
}

func (m *Machine) giveUp(missing chain.BatchRef) {
	if !m.givenUp[missing] {
		m.timeouts++
	}
	m.givenUp[missing], m.clock.behind, m.stale = true, 0, true
	m.gaveUp = missing
}

// missing returns the batch that the carry is waiting for, or zero.
func (m *Machine) missing() chain.BatchRef {
	if m.held < len(m.route.path) {
		return m.route.path[m.held]
	}
	return m.route.lacks
}

func (m *Machine) refreshRoute() {
	if m.stale || slices.ContainsFunc(m.route.spare, func(s spare) bool { return m.batches.Holds(s.missing) }) {
		givenUp := func(ref chain.BatchRef) bool { return m.phase == closed || m.givenUp[ref] }
		m.stale, m.held, m.route = false, 0, m.batches.findRoute(m.view.Head.Tip, m.legs(), m.view.Fork, givenUp)
	}
	m.held += m.batches.heldOf(m.route.path[m.held:])
	m.clock.earn(m.batches, m.cfg.Credit, m.route.path)
	m.clock.earn(m.batches, m.cfg.Credit, m.route.below)
}

// legs returns what the route is chosen from, highest first.
func (m *Machine) legs() (legs []leg) {
	if m.phase == closed {
		return m.fixed
	}
	oldest := m.view.Origin().Fork
	for _, o := range m.book.Certs() {
		if o.Header.Fork >= oldest && !m.Dates.Ahead(o.Header.Tip) {
			legs = append(legs, leg{o.Certificate, o.Header.Tip})
		}
	}
	return m.withOffers(legs)
}

// withOffers adds the offers to some legs, highest first.
func (m *Machine) withOffers(legs []leg) []leg {
	for _, o := range m.book.Offers() {
		if !m.Dates.Ahead(o.Header.Tip) {
			legs = append(legs, leg{o.Certificate, o.Header.Tip})
		}
	}
	slices.SortStableFunc(legs, func(a, b leg) int { return orphan.Rank(b.cert, a.cert) })
	return legs
}
