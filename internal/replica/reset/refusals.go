package reset

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// A voter may know of orphans that the proposers can't get, so its refusals must end. With over a third of the stake beside
// it, the honest proposers will soon agree, and it outlasts any run of hostile turns: a third draws 20 once in 3 billion.
const refusalsAlone, refusalsInCompany = 6, 20

// refusalCost is about how long a refused batch holds payments up.
const refusalCost = time.Second

// refusals are the fresh batches that this voter has refused, and that owed payments have not made up for.
// Rounds that fail for any other cause don't count, since liars and slow links can bring any number.
type refusals struct {
	count int
	last  chain.Position
	owed  int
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
	if !demands.Active || m.givesWay() {
		return Accept
	}
	switch c, done := compare(); {
	case !done:
		return Wait
	case c.Wrongs:
		return m.refuse(at)
	case !c.Others || !demands.Only || !m.inCompany():
		return Accept // or a hostile old set could have one needed voter after another hold all payments back
	case m.in.Owed < m.cfg.MaxBatch:
		return Wait // the proposer may have read further
	}
	return m.refuse(at)
}

func (m *Machine) refuse(at chain.Position) Verdict {
	r := &m.fallback.refusals
	if at != r.last {
		r.count, r.last = r.count+1, at
	}
	if m.givesWay() {
		return Accept
	}
	return Refuse
}

func (m *Machine) givesWay() bool {
	count := m.fallback.refusals.count
	return count > refusalsInCompany || (count > refusalsAlone && !m.inCompany())
}

// forgetRefusals leaves a voter that has given way so until nothing is owed, or each of its payments would cost as many rounds.
// Unless the fallback keeps up, forgetting takes credit, or a hostile old set could show one orphan a round for ever.
func (m *Machine) forgetRefusals() {
	r := &m.fallback.refusals
	if !m.Fallback().Active || (m.in.Owed < r.owed && !m.givesWay()) {
		if r.owed >= m.cfg.MaxBatch || time.Duration(r.owed-m.in.Owed)*holdBackPerPayment >= refusalCost {
			r.count = 0
		}
		cost := time.Duration(r.count) * refusalCost
		r.count -= int((cost - m.buyBack(cost, 0, cost)) / refusalCost)
	}
	r.owed = m.in.Owed
}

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
