package propose

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/pool"
)

// readPatience is how long a hurried proposer waits for a quorum's reports that it has read the next orphans.
const readPatience = 500 * time.Millisecond

// nameOrphans starts a batch of the fallback that needs no body. It reports false if the batch is to go whole.
func (p *Proposer) nameOrphans() bool {
	h, demands := p.Height.State, p.Orphans.Fallback.Demands()
	fills := demands.Only || demands.Hurry || p.Pool.Owed() > p.fallbackLimit()
	if !fills || p.slowRounds > 0 || !p.Spread.Streamer.Unbegun() || !p.Anchor.Allows(release.NamedOrphans) {
		return false
	}
	planner := p.Courier.Planner()
	if planner.SendsDirectly(p.Pool.Owed() * chain.EntrySize) {
		return false
	}
	if !p.Ledger.RestsAtHead() {
		return true
	}
	next := p.sizes.Nameable(p.Pool.NextOrphans(), p.Orphans.Fallback.BatchLimit(), p.Pool.Rules().MaxBatch)
	named := next
	if unread := slices.IndexFunc(next, func(o pool.Orphan) bool { return !p.Orphans.Fallback.ReadByQuorum(o.ID) }); unread >= 0 {
		named = next[:unread]
	}
	if len(named) == 0 {
		return len(next) > 0 && !p.Clock.Reached(min(h.Due, h.RoundBegan.Add(readPatience)))
	}
	p.takeTurn()
	p.Courier.RunAndSend(p.Spread.Streamer.NameOrphans(p.comingBatch(p.Now()), named, planner))
	return true
}

func (p *Proposer) fallbackLimit() int {
	if !p.Orphans.Fallback.Demands().Active {
		return p.Orphans.Fallback.BatchLimit()
	}
	return min(p.sizes.Whole(p.Orphans.Fallback.Keeper.ReadsFromDisk()), p.Orphans.Fallback.BatchLimit())
}
