package replica

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
)

// readyWithin is how many blocks behind a node may be and still answer clients.
const readyWithin = 8

// Ready is the cheap part of Status: whether clients may be answered, and whether the node votes.
func (r *Replica) Ready() (ready, voting bool) { return r.ready(), r.voting() }

func (r *Replica) ready() bool {
	// With a very short block interval, many blocks behind is no time at all.
	if tip := r.batches[r.published.Tip.ID]; tip != nil && r.cfg.Genesis.BlockInterval < time.Second && r.now.Sub(tip.header.Time) < maxClockLead {
		return r.start.answering
	}
	set, limit := r.height.set, r.published.Height+readyWithin
	var ahead chain.Stake
	for _, p := range r.connected {
		if p.status.Fork == r.fork && p.status.Height > limit {
			if i, ok := set.Index(p.key); ok {
				ahead += set.At(i).Stake
			}
		}
	}
	return r.start.answering && r.head.Height <= limit && !set.MeetsEveryQuorum(ahead)
}

func (r *Replica) waitingFor() string {
	switch {
	case !r.start.fresh:
		return "a fresh answer from the anchor"
	case r.download.pieces != nil:
		return "a snapshot from peers"
	case !r.start.surveyed && r.record.Recovering:
		return "a quorum of the other validators, since the signing record was lost"
	case !r.start.surveyed:
		return "a quorum of validators to show their newest block"
	case !r.ready():
		return "the ledger to catch up"
	case r.sitsOut() && r.height.set.Has(r.self):
		return fmt.Sprintf("height %d, since the signing record was lost", r.record.Floor+1)
	}
	return ""
}
