// Package reset joins the parts that deal with the batches which a reset orphans. It does not start
// the reset: ../duty/forks does.
//
// Each part is a folder, and imports only those before it: view, orphan, reports, and then carry and replay, which
// know nothing of each other. They read the anchor's log and the batches' headers, and write neither. They have no
// clock, socket or goroutine: the caller hands over inputs, calls Step, and does what the Output says.
package reset

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/carry"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/replay"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// Config is what a Machine is built from.
type Config struct {
	Self chain.Key
	// IdlePace is the time between blocks that leave the tip alone.
	IdlePace func() time.Duration
	Anchor   view.Anchor
	Batches  view.Batches
	// Peers fetches batches, and draws random numbers.
	Peers *peers.Table
	// Latest returns the latest time at which the node has saved a block.
	Latest func() chain.Time
}

// Input is the node's state at a Step.
type Input struct {
	Now   chain.Time
	Head  chain.Header
	Links int
	// Partial says that this node may once have known of better orphans than it does.
	Partial bool
	// Borrowing says that the state at the target is arriving in place of the orphans.
	Borrowing bool
	Replay    replay.Input
}

// Output is what a Step asks the caller to do.
type Output struct {
	// Report goes to every peer.
	Report *wire.Report
	Asks   []peers.Ask
	// Checks are each answered by a call of Reports.Checked.
	Checks []reports.Check
	// GaveUp is a batch that the carry has just stopped waiting for, or zero.
	GaveUp chain.BatchRef
	replay.Work
	Wake chain.Time
}

// A Machine steps the parts in turn, and tells each what the others have changed. Callers put their questions to the parts.
type Machine struct {
	View    *view.View
	Book    *orphan.Book
	Reports *reports.Exchange
	Carry   *carry.Machine
	Replay  *replay.Machine
	Own     OwnReport

	roster  *reports.Roster
	credits view.Credits
}

// New returns the Machine of a node that is on the given fork.
func New(cfg Config, fork chain.Fork, now chain.Time) *Machine {
	v := &view.View{Self: cfg.Self, Anchor: cfg.Anchor, Batches: cfg.Batches}
	m := &Machine{View: v, Book: orphan.NewBook(v)}
	m.roster = reports.NewRoster(v, m.Book, cfg.Peers.Draw)
	m.Reports = reports.NewExchange(m.roster, m.wantsFrom)
	m.Carry = carry.New(carry.Config{
		View: v, Book: m.Book, Roster: m.roster, Credit: &m.credits.Present, Latest: cfg.Latest, IdlePace: cfg.IdlePace, Told: m.Reports.QuorumTold,
	})
	m.Replay = replay.New(replay.Config{View: v, Book: m.Book, Roster: m.roster, Credits: &m.credits, Peers: cfg.Peers})
	m.Own = OwnReport{view: v, book: m.Book, carry: m.Carry, replay: m.Replay, latest: cfg.Latest}
	m.Open(fork, now)
	return m
}

// Open starts the work for a new fork.
func (m *Machine) Open(fork chain.Fork, now chain.Time) {
	m.credits.Leave(m.View.Fork)
	m.View.Fork, m.View.Now, m.View.Head = fork, now, m.View.Anchor.Base(fork)
	m.Own.sent, m.Own.sentAt = gist{}, now
	m.Book.Open()
	m.roster.Open()
	m.Reports.Open()
	m.Carry.Open()
	m.Replay.Open()
}

// Step acts on everything handed over so far.
func (m *Machine) Step(in Input) (out Output) {
	v := m.View
	if in.Head != v.Head {
		m.Changed(in.Head)
	}
	v.Now, v.Links, v.Wake = in.Now, in.Links, alarm.Never
	if firstLive, changed := m.Book.Expire(); changed {
		m.Replay.BookChanged()
		m.credits.Expire(firstLive)
		m.roster.BookChanged()
	}
	if v.Fork > 0 {
		m.credits.Present.Open(v)
	}
	out.Checks = m.Reports.Step(in.Partial)
	out.GaveUp = m.Carry.Step(in.Borrowing)
	out.Work = m.Replay.Step(in.Replay)
	if v.Fork > 0 {
		out.Report = m.Own.repeat(in.Partial, m.roster.Period())
	}
	out.Asks, out.Wake = m.roster.TakeAsks(), v.Wake
	return out
}

// Changed says that the head has moved, or that batch headers have been learned, forgotten or found invalid.
func (m *Machine) Changed(head chain.Header) {
	m.View.Head = head
	m.Carry.Changed()
}

// Committed says that a block of the new fork has just become the head.
func (m *Machine) Committed(block chain.Header, now chain.Time) {
	m.Carry.Committing(now)
	m.View.Head = block
}

// OnReport takes a peer's report.
func (m *Machine) OnReport(from chain.Key, report *wire.Report, now chain.Time) error {
	news, err := m.Reports.Hear(from, report, now)
	if news.Demand {
		m.Carry.Demands.Changed()
	}
	if news.Holdings {
		m.Replay.Heard()
	}
	return err
}

// Keep files a verified certificate, and reports whether it took a place in the book.
func (m *Machine) Keep(cert *chain.Certificate) bool {
	m.Carry.Demands.Changed()
	placed := m.Book.Keep(cert)
	if placed {
		m.Reports.BookChanged()
		m.roster.BookChanged()
	} else {
		m.Carry.Demands.Keep(cert)
		if !m.isNewOffer(cert) {
			return false
		}
		m.Book.KeepOffer(cert, m.isOffered)
	}
	m.Carry.Changed()
	m.Replay.BookChanged()
	return placed
}

// wantsFrom reports whether to check a certificate in a peer's report. Its demand and its offers need no place in the book.
func (m *Machine) wantsFrom(p *reports.Reporter, cert *chain.Certificate) bool {
	return m.Book.Wants(cert) || (orphan.Meets(cert, p.Demand) && m.Carry.Demands.IsNew(cert)) || (p.Offered(cert) && m.isNewOffer(cert))
}

// isNewOffer holds only while the route or the replay waits for a header, since what is placed has the earlier blocks in it.
func (m *Machine) isNewOffer(cert *chain.Certificate) bool {
	waits := m.Book.IsUnknownToCarry(cert) && !m.Carry.Progress().Lacks.ID.IsZero()
	if !m.View.Carrying() {
		waits = m.Book.IsUnknown(cert) && m.Replay.LacksHeaders() && !m.Book.Expired(cert.Header.Fork)
	}
	return waits && !slices.ContainsFunc(m.Book.Offers(), func(known *orphan.Cert) bool { return orphan.Meets(known.Certificate, cert) })
}

func (m *Machine) isOffered(cert *chain.Certificate) bool {
	return slices.ContainsFunc(m.roster.All(), func(p *reports.Reporter) bool { return p.Offered(cert) })
}
