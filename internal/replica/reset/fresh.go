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
		Active: only || in.Owed > 0, Only: only, Hurry: m.fallback.hurries(in),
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

// Backers matches the validators that have prevoted for a proposal.
type Backers func(chain.Key) bool

// JudgeFresh is the rule for a first proposal of a fresh batch. compare
// reports false while the batch has yet to be compared with the pool as it now is.
func (m *Machine) JudgeFresh(at chain.Position, backs Backers, compare func() (Comparison, bool)) Verdict {
	demands := m.Fallback()
	if !demands.Guards || m.givesWay() {
		return Accept
	}
	switch c, done := compare(); {
	case !done:
		return Wait
	case c.Wrongs:
		return m.refuse(at, backs)
	case !c.Others || !demands.Only || !m.inCompany():
		return Accept // or a hostile old set could have one needed voter after another hold all payments back
	case m.in.Owed < m.fallback.full:
		return Wait // the proposer may have read further
	}
	return m.refuse(at, backs)
}

func (m *Machine) refuse(at chain.Position, backs Backers) Verdict {
	r := &m.fallback.refusals
	r.add(at)
	switch {
	case m.givesWay():
		return Accept
	case r.byFew < refusalsAlone:
		return Refuse
	case m.thirdMayRefuse(backs):
		return Wait // for the others' prevotes, and it is a refusal if they don't come
	}
	r.withdraw()
	return Accept
}

// thirdMayRefuse reports that those at work on the fallback who have not backed a batch have over a third of the stake.
func (m *Machine) thirdMayRefuse(backs Backers) bool {
	return m.cfg.Anchor.SetAt(m.in.Head.Cursor).MeetsEveryQuorum(m.stakeAgainst(backs))
}

func (m *Machine) stakeAgainst(backs Backers) chain.Stake {
	return m.cfg.Anchor.SetAt(m.in.Head.Cursor).StakeOf(func(key chain.Key) bool {
		return ((key == m.cfg.Self && m.Fallback().Guards) || m.owes(m.peers.byKey[key])) && !backs(key)
	})
}

// FreshFailed says that a round with a fresh batch has ended with no commit.
func (m *Machine) FreshFailed(backs Backers) {
	set, against := m.cfg.Anchor.SetAt(m.in.Head.Cursor), m.stakeAgainst(backs)
	if backed := set.StakeOf(backs); !set.IsQuorum(backed) && set.IsQuorum(backed+against) && !set.MeetsEveryQuorum(against) {
		m.fallback.refusals.byFew++
	}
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
