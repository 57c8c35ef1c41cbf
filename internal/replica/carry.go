package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/reset/fallback"
	"harbor.example/kestrel/internal/replica/reset/view"
)

func (r *Replica) carrying() bool { return r.chain.Head().Carrying || r.chain.Head().Fork < r.fork }

// carryEnd returns the tip that the carry leads to; outside one, the head's.
func (r *Replica) carryEnd() chain.BatchRef {
	if path := r.orphans.Carry.Progress().Path; len(path) > 0 {
		return path[len(path)-1]
	}
	return r.chain.Head().Tip
}

// carryHeld returns the highest batch that this node holds on the carry's way, or 0.
func (r *Replica) carryHeld() uint64 {
	if c := r.orphans.Carry.Progress(); c.Held > 0 {
		return c.Path[c.Held-1].Seq
	}
	return 0
}

// carryChanged says that the head or the known batches have changed.
func (r *Replica) carryChanged() { r.orphans.Changed(r.chain.Head()) }

// carryLacks returns the batches whose headers the carry needs.
func (r *Replica) carryLacks() (lacked []chain.BatchRef) {
	for _, gap := range r.orphans.Carry.Progress().Gaps {
		lacked = append(lacked, gap.Lacks)
	}
	for _, probe := range r.orphans.Carry.Demands.Probes() {
		lacked = append(lacked, probe.Lacks)
	}
	return lacked
}

func (r *Replica) carryGoal() chain.BatchRef { return r.orphans.Carry.Goal() }
func (r *Replica) carryOrigin() chain.Header { return r.orphans.View.Origin() }

func (r *Replica) countCarryBlock(block chain.Header) { r.orphans.Committed(block, r.now) }

// judgeOrphans applies the carry's or the fallback's rule to a first proposal that moves the tip.
func (r *Replica) judgeOrphans(block chain.Header, round chain.Round) consensus.Verdict {
	if r.carrying() {
		return verdictOf(r.orphans.Carry.Judge(block), consensus.Undecided)
	}
	if !r.chain.Holds(block.Tip) {
		return consensus.Accept // the batch is still to be checked, and the question is then put again
	}
	compare := func() (fallback.Comparison, bool) { return r.orphans.worker.Compare(block.Tip, r.ledgerAtTip()) }
	at := chain.Position{Fork: r.fork, Height: block.Height, Round: round}
	return verdictOf(r.orphans.Fallback.Guard.Judge(at, r.prevotersOf(round), compare), consensus.Arriving)
}

// prevotersOf matches the validators that have prevoted for a round's proposal, which must be kept.
func (r *Replica) prevotersOf(round chain.Round) fallback.Backers {
	h, block := r.height, r.proposalAt(round).Hash
	return func(key chain.Key) bool {
		i, member := h.set.Index(key)
		if !member {
			return false
		}
		vote, _ := h.tally.Cast(i, chain.Position{Fork: r.fork, Height: h.number, Round: round, Step: chain.Prevote})
		return vote.Value == block
	}
}

func verdictOf(v view.Verdict, waiting consensus.Verdict) consensus.Verdict {
	switch v {
	case view.Accept:
		return consensus.Accept
	case view.Refuse:
		return consensus.Refuse
	}
	return waiting
}
