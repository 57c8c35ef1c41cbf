package replica

import (
	"encoding/binary"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/consensus"
	"harbor.example/kestrel/internal/wire"
)

const (
	// Payments are gathered into few messages until a proposal is near.
	proposalNear = 200 * time.Millisecond
	forwardSoon  = 10 * time.Millisecond
	forwardLater = 100 * time.Millisecond
	// A node sends a proposer its share of forwardBatches. When the chain is not
	// keeping up, it refuses clients beyond its share of backlogBatches.
	forwardBatches = 2
	backlogBatches = 3
	// However small a batch is, a node may send its part of leastForwarded. It can't tell
	// which payments wait for a refused nonce, and those would use up a small quota.
	leastForwarded = 1 << 16
)

// forwarding sends this node's clients' payments to the coming proposer. There is no pool gossip.
type forwarding struct {
	flushed chain.Time
	// settled is about how many of this node's payments a block has lately taken.
	settled int
}

func (r *Replica) forwardPayments() {
	h := r.height
	own, offered := r.cfg.Pool.Len()
	if own+offered == 0 {
		return
	}
	number, round, due, since := h.number, h.round(), h.due, chain.Time(0)
	if o := r.offerAt(round); o != nil || h.machine == nil {
		number, round, due = number+1, 0, due.Add(r.cfg.Genesis.BlockInterval)
		// Until its batch is here, only what came too late for it is sure not to be in it.
		if o != nil && o.batch != nil && o.batch.state < checked && !o.batch.seen {
			since = o.arrived
		}
	}
	coming := r.firstUp(number, round)
	if coming == r.self && !r.carrying() {
		r.streamParts(number)
	}
	period := forwardSoon
	if !r.carrying() && own > 0 && !r.reached(due.Add(-proposalNear)) {
		period = forwardLater
	}
	if own == 0 || !r.reached(r.forwards.flushed.Add(period)) {
		return
	}
	r.forwardTo(coming, number, since)
	if r.carrying() && number == h.number {
		r.forwardTo(r.firstUp(number+1, 0), number+1, 0) // this block may take only orphans
	}
}

func (r *Replica) firstUp(number chain.Height, round chain.Round) chain.Key {
	rota := r.rotaAt(number)
	for i := range chain.Round(len(rota)) {
		if key := rota.Proposer(round + i); r.presence(key) == consensus.Up {
			return key
		}
	}
	return r.self
}

// slotOf names one proposer's turn.
func (r *Replica) slotOf(proposer chain.Key, number chain.Height) uint64 {
	return binary.BigEndian.Uint64(proposer[:]) ^ uint64(r.fork)<<48 ^ uint64(number)
}

// share is how much of a batch this node can expect to fill.
func (r *Replica) share() int {
	return max(r.cfg.Genesis.MaxBatch/r.height.set.Len(), r.forwards.settled) + 1
}

func (r *Replica) forwardTo(proposer chain.Key, number chain.Height, since chain.Time) {
	slot := r.slotOf(proposer, number)
	maxBatch, least := r.cfg.Genesis.MaxBatch, leastForwarded/r.height.set.Len()
	if proposer == r.self {
		r.cfg.Pool.OfferOwn(r.now, slot, since, max(maxBatch, least))
		return
	}
	// Whole backlogs from every node would swamp the proposer, so each has a quota.
	quota := max(min(maxBatch, forwardBatches*r.share()), least)
	if tip := r.batches[r.head.Tip.ID]; tip != nil && int(tip.header.Count) < maxBatch*3/4 {
		quota = max(quota, maxBatch/8) // with room to spare, a burst at one node need not wait
	}
	if payments := r.cfg.Pool.Forward(slot, since, quota); len(payments) > 0 {
		r.forwards.flushed = r.now
		r.cfg.Env.Send(proposer, &wire.Message{Payments: payments})
	}
}
