package reset

import (
	"math"
	"slices"

	"harbor.example/kestrel/chain"
)

// Fallback is what the fallback asks of the next fresh batch.
type Fallback struct {
	// Active says that payments are owed, which go first.
	Active bool
	// Only says that more are coming, whose nonces are not yet known, so no other payment may enter.
	Only bool
	// Hurry says that the batch should not wait for the block interval.
	Hurry bool
	// Guards says that no rival may enter. That also holds while all that is owed waits for a nonce or for a hole.
	Guards bool
}

// Fallback returns the fallback's demands as of the last Step.
func (m *Machine) Fallback() Fallback {
	if m.carrying() {
		return Fallback{}
	}
	in, only := &m.in, m.fallback.holdsBack()
	return Fallback{
		Active: only || in.Owed > 0, Only: only, Hurry: in.Owed >= m.fallback.full,
		Guards: only || in.unsettled() > 0 || m.fallback.reading == reserving,
	}
}

// Reincludes reports that the fallback has payments for the next batch, or that it can get more orphans to read.
func (m *Machine) Reincludes() bool {
	return !m.carrying() && (m.in.Owed > 0 || m.fallback.awaits())
}

// BatchLimit returns the most payments that the fallback lets the next fresh batch hold.
func (m *Machine) BatchLimit() int {
	if demands := m.Fallback(); demands.Only || demands.Hurry {
		return m.fallback.full
	}
	return math.MaxInt
}

// A Comparison says how a proposed batch differs from the fallback's payments in the pool.
type Comparison struct {
	// Wrongs says that it takes the nonce of one, or fails one ahead of its money, and Others that it holds anything else at all.
	Wrongs, Others bool
}

// JudgeFresh is the rule for a first proposal of a fresh batch. compare
// reports false while the batch has yet to be compared with the pool as it now is.
func (m *Machine) JudgeFresh(at chain.Position, compare func() (Comparison, bool)) Verdict {
	demands := m.Fallback()
	if !demands.Guards || m.givesWay() {
		return Accept
	}
	switch c, done := compare(); {
	case !done:
		return Wait
	case c.Wrongs:
		return m.refuse(at)
	case !c.Others || !demands.Only || !m.inCompany():
		return Accept // or a hostile old set could have one needed voter after another hold all payments back
	case m.in.Owed < m.fallback.full:
		return Wait // the proposer may have read further
	}
	return m.refuse(at)
}

func (m *Machine) refuse(at chain.Position) Verdict {
	m.fallback.refusals.add(at)
	if m.givesWay() {
		return Accept
	}
	return Refuse
}

func (m *Machine) givesWay() bool { return m.fallback.refusals.givesWay(m.inCompany) }

// inCompany reports that this node and the others at work on the fallback have over a third of the stake.
func (m *Machine) inCompany() bool {
	set := m.cfg.Anchor.SetAt(m.in.Head.Cursor)
	return set.MeetsEveryQuorum(set.StakeOf(func(key chain.Key) bool { return key == m.cfg.Self || m.owes(m.peers.byKey[key]) }))
}

// MayBeRefused reports that another validator is at work on the fallback, and so may refuse a batch that this node thinks right.
func (m *Machine) MayBeRefused() bool {
	set := m.cfg.Anchor.SetAt(m.in.Head.Cursor)
	return slices.ContainsFunc(m.peers.list, func(p *peer) bool { return m.owes(p) && set.Has(p.key) })
}

func (m *Machine) owes(p *peer) bool { return p != nil && p.owes && m.lately(p) }

// ReadByQuorum reports that a quorum offers a parted batch, and so has it in hand.
func (m *Machine) ReadByQuorum(id chain.Hash) bool {
	b, set := m.fallback.known[id], m.cfg.Anchor.SetAt(m.in.Head.Cursor)
	return b != nil && set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
		p := m.peers.byKey[key]
		return key == m.cfg.Self || (p != nil && m.lately(p) && p.gives(b))
	}))
}
