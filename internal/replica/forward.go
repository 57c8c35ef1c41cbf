package replica

import (
	"encoding/binary"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
)

const (
	// Payments are gathered into few messages until a proposal is near.
	proposalNear = 200 * time.Millisecond
	forwardSoon  = 10 * time.Millisecond
	forwardLater = 100 * time.Millisecond
	// messageGap is the mean time between messages at the proposer, from all nodes together.
	// Each costs it a wake-up or more, just when it needs its cores for signatures.
	messageGap = 400 * time.Microsecond
	// A node sends a proposer what forwardBatches have lately taken from it. When the
	// chain is not keeping up, it refuses clients beyond its share of backlogBatches.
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
	t := r.comingTurn()
	if t.proposer == r.self && !r.carrying() {
		r.streamParts(t.height)
	}
	period := r.paced(forwardSoon, messageGap)
	if !r.carrying() && own > 0 && !r.reached(t.due.Add(-proposalNear)) {
		period = max(forwardLater, 2*period)
	}
	if own == 0 || !r.reached(r.forwards.flushed.Add(period)) {
		return
	}
	r.forwardTo(t.proposer, t.height, t.pending)
	if r.carrying() && t.height == h.number {
		r.forwardTo(r.firstUp(t.height+1, 0), t.height+1, pool.NoSlot) // this block may take only orphans
	}
}

// A turn is the earliest proposal that a payment sent now can still enter.
type turn struct {
	proposer chain.Key
	height   chain.Height
	due      chain.Time
	// pending is the slot before, while this node has not seen what its batch took.
	pending uint64
}

// comingTurn moves on to the next height as soon as this one's proposal is due. Were it to wait
// for the proposal, a late proposer would eat into the time that the next has to check and stream.
func (r *Replica) comingTurn() turn {
	h := r.height
	round := h.round()
	present := turn{proposer: r.firstUp(h.number, round), height: h.number, due: h.due}
	next := turn{proposer: r.firstUp(h.number+1, 0), height: h.number + 1, due: h.due.Add(r.cfg.Genesis.BlockInterval)}
	switch o := r.offerAt(round); {
	case o != nil && o.batch != nil && o.batch.state < checked && !o.batch.seen:
		next.pending = r.slotOf(o.proposer, h.number)
	case o != nil || h.machine == nil:
	case round > 0 || r.carrying() || present.proposer == r.self || present.proposer == next.proposer || !r.reached(h.due):
		return present // a proposer drops all offers when it builds, so it takes one turn at a time
	default:
		next.pending = r.slotOf(present.proposer, h.number)
	}
	return next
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

func (r *Replica) forwardTo(proposer chain.Key, number chain.Height, pending uint64) {
	slot := r.slotOf(proposer, number)
	maxBatch := r.cfg.Genesis.MaxBatch
	least := max(leastForwarded, maxBatch) / r.height.set.Len()
	if proposer == r.self {
		r.cfg.Pool.OfferOwn(r.now, slot, pending, max(maxBatch, least))
		return
	}
	// Whole backlogs from every node would swamp the proposer, so each has a quota.
	quota := max(min(maxBatch, forwardBatches*r.forwards.settled), least)
	if tip := r.batches[r.head.Tip.ID]; tip != nil && int(tip.header.Count) < maxBatch*3/4 && !r.cfg.Pool.QueueStands(r.now) {
		quota = max(quota, maxBatch/8) // with room to spare, a burst at one node need not wait
	}
	if payments := r.cfg.Pool.Forward(slot, pending, quota); len(payments) > 0 {
		r.forwards.flushed = r.now
		r.cfg.Env.Send(proposer, &wire.Message{Payments: payments})
	}
}
