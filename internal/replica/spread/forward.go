package spread

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// Payments are gathered into few messages until a proposal is near.
	proposalNear = 200 * time.Millisecond
	forwardSoon  = 10 * time.Millisecond
	forwardLater = 100 * time.Millisecond
	// messageGap is the mean time between messages at the proposer, from all nodes together.
	// Each costs it a wake-up or more, just when it needs its cores for signatures.
	messageGap = 400 * time.Microsecond
	// While blocks follow each other at once and hold under quickBatch, a missed turn costs more than messages do.
	quickBatch = 2048
	// A node sends a proposer what forwardBatches have lately taken from it. When the
	// chain is not keeping up, it refuses clients beyond its share of backlogBatches.
	forwardBatches = 2
	backlogBatches = 3
	// However small a batch is, a node may send its part of leastForwarded. It can't tell
	// which payments wait for a refused nonce, and those would use up a small quota.
	leastForwarded = 1 << 16
)

// Own is the side of the pool that holds this node's clients' payments.
type Own interface {
	Len() (own, offered int)
	Forward(slot, pending uint64, quota int) []byte
	OfferOwn(now chain.Time, slot, pending uint64, quota int)
	QueueStands(now chain.Time) bool
	Relieve(now chain.Time, spare bool) bool
}

// A Forwarder sends this node's clients' payments to the coming proposer, while they are too few for runs.
type Forwarder struct {
	Config
	pool    Own
	flushed chain.Time
	// settled is about how many of this node's payments a block has lately taken.
	settled int
	// relieving says that payments are forwarded although they also go out in runs.
	relieving bool
}

// NewForwarder returns a Forwarder that has sent nothing.
func NewForwarder(cfg Config, own Own) *Forwarder { return &Forwarder{Config: cfg, pool: own} }

// A Round is how far the present one has got.
type Round struct {
	// Due is when the height's first proposal is.
	Due      chain.Time
	Carrying bool
	// Spreading says that this node's payments go out in runs instead.
	Spreading bool
	// Taken says that no more payments can enter this round's block.
	Taken bool
	// Unseen is the proposer, while this node has not seen what its batch took.
	Unseen *chain.Key
}

// A Turn is the earliest proposal that a payment sent now can still enter.
type Turn struct {
	Proposer chain.Key
	Height   chain.Height
	due      chain.Time
	// pending is the slot before, while this node has not seen what its batch took.
	pending uint64
}

// Step returns the payments to send, and the coming turn. That is zero if no payment waits here.
func (f *Forwarder) Step(round Round) (sends []Send, coming Turn) {
	own, offered := f.pool.Len()
	f.relieving = f.pool.Relieve(f.Clock.Now(), round.Spreading && f.tipCount() < min(lightBatch, f.Genesis.MaxBatch*3/4))
	if round.Spreading && !f.relieving {
		own = 0
	}
	if own+offered == 0 {
		return nil, Turn{}
	}
	t := f.comingTurn(round)
	period := f.Peers.Paced(f.Turns.Set(), forwardSoon, messageGap)
	if f.Genesis.BlockInterval < proposalNear && f.tipCount() < quickBatch {
		// What went to the present proposer may have come too late, and the next can't wait to hear whether it did.
		period, t.pending = f.Peers.Paced(f.Turns.Set(), forwardSoon/4, messageGap/4), pool.NoSlot
	} else if !round.Carrying && own > 0 && !f.Clock.Reached(t.due.Add(-proposalNear)) {
		period = max(forwardLater, 2*period)
	}
	if own == 0 || !f.Clock.Reached(f.flushed.Add(period)) {
		return nil, t
	}
	sends = f.forwardTo(t)
	if round.Carrying && t.Height == f.Turns.Present().Height { // this block may take only orphans
		sends = append(sends, f.forwardTo(Turn{Proposer: f.Turns.FirstUp(t.Height+1, 0), Height: t.Height + 1, pending: pool.NoSlot})...)
	}
	return sends, t
}

// comingTurn moves on to the next height as soon as this one's proposal is due. Were it to wait
// for the proposal, a late proposer would eat into the time that the next has to check and stream.
func (f *Forwarder) comingTurn(round Round) Turn {
	at := f.Turns.Present()
	present := Turn{Proposer: f.Turns.FirstUp(at.Height, at.Round), Height: at.Height, due: round.Due}
	next := Turn{Proposer: f.Turns.FirstUp(at.Height+1, 0), Height: at.Height + 1, due: round.Due.Add(f.Genesis.BlockInterval)}
	switch {
	case round.Unseen != nil:
		next.pending = f.slot(*round.Unseen, at.Height)
	case round.Taken:
	case at.Round > 0 || round.Carrying || present.Proposer == f.Self || present.Proposer == next.Proposer || !f.Clock.Reached(round.Due):
		return present // a proposer drops all that was forwarded when it builds, so it takes one turn at a time
	default:
		next.pending = f.slot(present.Proposer, at.Height)
	}
	return next
}

// KeepOwn puts this node's clients' payments up for its own proposal at the present height.
func (f *Forwarder) KeepOwn() {
	f.forwardTo(Turn{Proposer: f.Self, Height: f.Turns.Present().Height, pending: pool.NoSlot})
}

// Settled takes how many of this node's payments a block took and the size that batches may have, and returns the backlog that the node may now keep.
func (f *Forwarder) Settled(count, batch int) (backlog int) {
	f.settled = max(f.settled/2, count)
	return backlogBatches * (max(batch/f.Turns.Set().Len(), f.settled) + 1)
}

func (f *Forwarder) forwardTo(t Turn) []Send {
	slot, now, maxBatch := f.slot(t.Proposer, t.Height), f.Clock.Now(), f.Genesis.MaxBatch
	least := max(leastForwarded, maxBatch) / f.Turns.Set().Len()
	if t.Proposer == f.Self {
		f.pool.OfferOwn(now, slot, t.pending, max(maxBatch, least))
		return nil
	}
	// Whole backlogs from every node would swamp the proposer, so each has a quota.
	quota := max(min(maxBatch, forwardBatches*f.settled), least)
	if tip := f.Chain.Batch(f.Chain.Head().Tip.ID); tip.Known() && int(tip.Header.Count) < maxBatch*3/4 && !f.pool.QueueStands(now) {
		quota = max(quota, maxBatch/8) // with room to spare, a burst at one node need not wait
	}
	if f.relieving {
		quota = leastForwarded / f.Turns.Set().Len() // runs carry the bulk
	}
	payments := f.pool.Forward(slot, t.pending, quota)
	if len(payments) == 0 {
		return nil
	}
	f.flushed = now
	return []Send{{t.Proposer, &wire.Message{Payments: payments}}}
}
