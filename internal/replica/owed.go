package replica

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
func (r *Replica) nameOrphans() bool {
	h, demands := r.height, r.orphans.Fallback.Demands()
	if (!demands.Only && !demands.Hurry) || h.slowRounds > 0 || !r.spread.Streamer.Unbegun() || !r.anchor.Allows(release.NamedOrphans) {
		return false
	}
	planner := r.planner()
	if planner.SendsDirectly(r.cfg.Pool.Owed() * chain.EntrySize) {
		return false
	}
	if !r.ledgerIsReady() {
		return true
	}
	next := r.orphans.sizes.Nameable(r.cfg.Pool.NextOrphans(), r.orphans.Fallback.BatchLimit(), r.cfg.Pool.Rules().MaxBatch)
	named := next
	if unread := slices.IndexFunc(next, func(o pool.Orphan) bool { return !r.orphans.Fallback.ReadByQuorum(o.ID) }); unread >= 0 {
		named = next[:unread]
	}
	if len(named) == 0 {
		return len(next) > 0 && !r.reached(min(h.due, h.roundBegan.Add(readPatience)))
	}
	h.proposed = uint64(h.round()) + 1
	r.runAndSend(r.spread.Streamer.NameOrphans(r.comingBatch(r.now), named, planner))
	return true
}

func (r *Replica) fallbackLimit() int {
	if !r.orphans.Fallback.Demands().Active {
		return r.orphans.Fallback.BatchLimit()
	}
	return min(r.orphans.sizes.Whole(r.orphans.Fallback.Keeper.ReadsFromDisk()), r.orphans.Fallback.BatchLimit())
}

// noteOwnBatch takes the outcome of a round. Only one that this node opened with owed payments counts.
func (r *Replica) noteOwnBatch(round chain.Round, committed bool) {
	if prop := r.proposalAt(round); prop != nil && prop.Proposer == r.self && prop.Signed.Batch != nil && r.orphans.Fallback.Demands().Active {
		r.orphans.sizes.Note(int(prop.Signed.Batch.Count), len(prop.Signed.Parts) > 0, committed)
	}
}

func (r *Replica) expectComparison(whole *chain.Batch) {
	if !r.orphans.Fallback.Demands().Active {
		whole = nil
	}
	r.orphans.worker.Stored(whole)
}
