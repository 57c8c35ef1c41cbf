package reset

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// holdBack is how far the fallback may fall behind before other payments are let past it. Each
	// orphan that brings owed payments buys back time, so a holder must keep up 20,000 a second.
	holdBack           = 4 * time.Second
	holdBackPerBatch   = 100 * time.Millisecond
	holdBackPerPayment = 50 * time.Microsecond
	// allHolds bounds every validator's holds together, or liars could promise orphans to one after another.
	allHolds = 3 * holdBack
	// leastHold is what the briefest counts for among those, since it may have cost a whole turn.
	leastHold = time.Second
)

// hold is how long other payments have been kept back for orphans that are still to come, less what those have bought back.
type hold struct {
	// own is for this node's holds, and all for any validator's.
	own, all time.Duration
	heldAt   chain.Time
}

func (m *Machine) holdsBack() bool {
	f := &m.fallback
	return f.sure && f.coming && f.hold.own < holdBack && f.hold.all < allHolds
}

func (m *Machine) heldLately() bool { return m.in.Now < m.fallback.hold.heldAt.Add(leastHold) }

// countHold takes the time since the last Step. None is lost while owed payments fill the batches.
func (m *Machine) countHold(passed time.Duration) {
	f, h := &m.fallback, &m.fallback.hold
	if m.holdsBack() {
		h.heldAt = m.in.Now
	}
	if m.in.Owed >= m.cfg.MaxBatch {
		return
	}
	if f.sure && f.coming {
		h.own = min(h.own+passed, holdBack)
	}
	if m.heldLately() || slices.ContainsFunc(m.peers.list, func(p *peer) bool { return p.holds && m.lately(p) }) {
		h.all = min(h.all+passed, allHolds)
	}
}

// earnHold gives time back for the owed payments that some batches have brought.
func (m *Machine) earnHold(owed, batches int) {
	h := &m.fallback.hold
	behind := max(h.own, h.all)
	earned := behind - m.buyBack(behind, time.Duration(owed)*holdBackPerPayment, time.Duration(min(owed, batches))*holdBackPerBatch)
	h.own, h.all = max(h.own-earned, 0), max(h.all-earned, 0)
}
