package carry

import (
	"sort"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
)

// spareTurn is how long the download stays with one of the orphans that nothing waits for.
const spareTurn = 3 * time.Second

// Progress is how far a carry has got.
type Progress struct {
	// Target certifies the start of Path. Others may lead on from it.
	Target *chain.Certificate
	// Path leads on from the head's tip, and the first Held of it are here.
	Path []chain.BatchRef
	Held int
	// Open is how much of Path to propose. It ends with Target, since that is what must convince a voter on another route.
	Open int
	// Lacks is a batch whose header should be fetched, or zero.
	Lacks chain.BatchRef
	// Gaps are that one and those that lower certificates lack. All are pulled at once and apart from the Goal, or a liar's could take the turns.
	Gaps []Gap
	// Reported says that the wait for reports is over, and Done that a fresh batch may follow the head.
	Reported, Done bool
	Timeouts       int
}

// outrankedBy reports that a certificate comes before the whole route.
func (p Progress) outrankedBy(cert *chain.Certificate) bool {
	return p.Target == nil || orphan.Rank(cert, p.Target) > 0
}

// Progress returns the carry's progress, which is zero outside a carry.
func (m *Machine) Progress() Progress {
	if !m.view.Carrying() {
		return Progress{}
	}
	m.refreshRoute()
	p := Progress{
		Target: m.route.target, Path: m.route.path, Held: m.held, Lacks: m.route.lacks, Gaps: m.route.gaps,
		Reported: m.clock.waited >= reportWait || m.cfg.Told() == reports.InFull, Timeouts: m.timeouts,
	}
	p.Open = min(m.route.led, len(m.ripe(p)))
	p.Done = p.Reported && len(p.Path) == 0 && p.Lacks.ID.IsZero()
	return p
}

// ripe returns as much of the path as may be carried yet. The last fork may have parted from an
// older one's orphans, and given receipts of its own, so those wait for the reports.
func (m *Machine) ripe(p Progress) []chain.BatchRef {
	if p.Reported {
		return p.Path
	}
	return p.Path[:m.route.recent]
}

// HeldBelow returns the highest batch that is here of the lower certificates, while a higher one lacks a header, or 0.
// Others find a holder by its claim, so hidden blocks must not silence that.
func (m *Machine) HeldBelow() uint64 {
	if p := m.Progress(); p.Lacks.ID.IsZero() || p.Held < len(p.Path) {
		return 0
	}
	below := m.route.below
	if held := sort.Search(len(below), func(i int) bool { return !m.batches.Holds(below[i]) }); held > 0 {
		return below[held-1].Seq
	}
	return 0
}

// Goal returns the batch to fetch, with all before it. Once the route is here it turns
// to the orphans that other voters insist on, and to those that were passed over.
func (m *Machine) Goal() chain.BatchRef {
	p := m.Progress()
	turn := int(m.clock.waited / spareTurn)
	if p.Held < len(p.Path) {
		return p.Path[len(p.Path)-1]
	}
	if !m.view.Carrying() {
		return m.view.Head.Tip
	}
	if below := m.route.below; len(below) > 0 && !m.batches.Holds(below[len(below)-1]) {
		return below[len(below)-1]
	}
	if answered := m.Demands.answered; len(answered) > 0 {
		return answered[0]
	}
	if lacked := m.Demands.lacked(); len(lacked) > 0 {
		if len(m.route.spare) == 0 {
			return lacked[turn%len(lacked)]
		}
		if turn%2 == 0 {
			return lacked[turn/2%len(lacked)]
		}
		turn /= 2
	}
	if len(m.route.spare) > 0 {
		return m.route.spare[turn%len(m.route.spare)].cert.Header.Tip
	}
	return m.view.Head.Tip
}

// Demanded returns a carry to propose for another voter's sake, with its certificate, or nil. That voter may have too
// little stake to get a turn. Only every other height is for this, since liars can demand one carry after another.
func (m *Machine) Demanded() (chain.BatchRef, *chain.Certificate) {
	p := m.Progress()
	if !p.Reported || !p.Lacks.ID.IsZero() || m.view.Head.Height%2 == 0 {
		return chain.BatchRef{}, nil
	}
	for _, cert := range m.Demands.best() {
		if !p.outrankedBy(cert) {
			break
		}
		path, _ := m.batches.Between(m.view.Head.Tip, cert.Header.Tip)
		if held := m.batches.heldOf(path); held > 0 && !m.Dates.Ahead(cert.Header.Tip) {
			return path[held-1], cert
		}
	}
	return chain.BatchRef{}, nil
}

// AwaitsOnlyTheSilent reports that a quorum has told of nothing that may be carried yet, and that the wait for reports must run out all the same.
func (m *Machine) AwaitsOnlyTheSilent() bool {
	p := m.Progress()
	return m.view.Carrying() && !p.Reported && m.cfg.Told() == reports.InPart && p.Open == 0 && p.Lacks.ID.IsZero()
}

// Disputes reports that a report's sender would end a carry that goes on here. While reports are
// still awaited it may yet learn better by itself, so a liar's word costs the first blocks nothing.
func (m *Machine) Disputes(report *wire.Report) bool {
	return report.Done && report.Fork == m.view.Fork && m.clock.waited >= reportWait && len(m.Progress().Path) > 0
}
