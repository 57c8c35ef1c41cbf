package fallback

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// A Guard holds proposers to the fallback, for as long as a voter may.
type Guard struct {
	*plan
	roster   *reports.Roster
	demands  func() Demands
	refusals refusals
}

// A Comparison says how a proposed batch differs from the fallback's payments in the pool.
type Comparison struct {
	// Wrongs says that it takes the nonce of one, or fails one ahead of its money, and Others that it holds anything else at all.
	Wrongs, Others bool
}

// Backers matches the validators that have prevoted for a proposal.
type Backers func(chain.Key) bool

// Judge is the rule for a first proposal of a fresh batch. compare
// reports false while the batch has yet to be compared with the pool as it now is.
func (g *Guard) Judge(at chain.Position, backs Backers, compare func() (Comparison, bool)) view.Verdict {
	demands := g.demands()
	if !demands.Guards || g.givesWay() {
		return view.Accept
	}
	switch c, done := compare(); {
	case !done:
		return view.Wait
	case c.Wrongs:
		return g.refuse(at, backs)
	case !c.Others || !demands.Only || !g.inCompany():
		return view.Accept // or a hostile old set could have one needed voter after another hold all payments back
	case g.in.Owed < g.full && !g.view.Carrying(): // no time ends a hold in a carry, so only refusals can
		return view.Wait // the proposer may have read further
	}
	return g.refuse(at, backs)
}

func (g *Guard) refuse(at chain.Position, backs Backers) view.Verdict {
	r := &g.refusals
	r.add(at)
	switch {
	case g.givesWay():
		return view.Accept
	case r.byFew < refusalsAlone:
		return view.Refuse
	case g.thirdMayRefuse(backs):
		return view.Wait // for the others' prevotes, and it is a refusal if they don't come
	}
	r.withdraw()
	return view.Accept
}

// thirdMayRefuse reports that those at work on the fallback who have not backed a batch have over a third of the stake.
func (g *Guard) thirdMayRefuse(backs Backers) bool {
	return g.view.Voters().MeetsEveryQuorum(g.stakeAgainst(backs))
}

func (g *Guard) stakeAgainst(backs Backers) chain.Stake {
	return g.view.Voters().StakeOf(func(key chain.Key) bool {
		return ((key == g.view.Self && g.demands().Guards) || g.owes(g.roster.Get(key))) && !backs(key)
	})
}

// Failed says that a round with a fresh batch has ended with no commit.
func (g *Guard) Failed(backs Backers) {
	set, against := g.view.Voters(), g.stakeAgainst(backs)
	if backed := set.StakeOf(backs); !set.IsQuorum(backed) && set.IsQuorum(backed+against) && !set.MeetsEveryQuorum(against) {
		g.refusals.byFew++
	}
}

func (g *Guard) givesWay() bool { return g.refusals.givesWay(g.inCompany) }

// inCompany reports that this node and the others at work on the fallback have over a third of the stake.
func (g *Guard) inCompany() bool {
	set := g.view.Voters()
	return set.MeetsEveryQuorum(set.StakeOf(func(key chain.Key) bool { return key == g.view.Self || g.owes(g.roster.Get(key)) }))
}

// othersGuard reports that some honest validator besides this node is at work on the fallback.
func (g *Guard) othersGuard() bool {
	set := g.view.Voters()
	return set.MeetsEveryQuorum(set.StakeOf(func(key chain.Key) bool { return g.owes(g.roster.Get(key)) }))
}

// MayBeRefused reports that another validator is at work on the fallback, and so may refuse a batch that this node thinks right.
func (g *Guard) MayBeRefused() bool {
	set := g.view.Voters()
	return slices.ContainsFunc(g.roster.All(), func(p *reports.Reporter) bool { return g.owes(p) && set.Has(p.Key) })
}

func (g *Guard) owes(p *reports.Reporter) bool { return p != nil && p.Owes && g.roster.Lately(p) }
