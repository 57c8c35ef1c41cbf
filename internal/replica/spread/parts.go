package spread

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// streamSilence is how long a slow proposer may take from its last part to its proposal.
const streamSilence = time.Second

// A part is a run of payments that a coming proposer sent ahead. It is only a
// cache: a batch that points into a missing part is pulled whole.
type part struct {
	// The assembly's join stays set until the part has been checked.
	assembly
	name partName
	// payments is set once all their signatures have been found good.
	payments []byte
}

// A partName has more than the layout, since two proposers may stream the same leftovers.
type partName struct {
	streamer chain.Key
	height   chain.Height
	layout   shard.Layout
}

// OnPart takes a shard of a part. It may return a message to pass to all.
func (r *Receiver) OnPart(from chain.Key, m *wire.Message) (toAll *wire.Message, err error) {
	announced := m.Part
	name := partName{announced.Streamer, announced.Height, announced.Shards}
	held := r.parts[name]
	if held == nil {
		if announced.Streamer == r.Self || !r.hasRoomFor(announced) {
			return nil, nil
		}
		if !r.Verifier.Verify(announced.Claim(r.ChainID)) {
			return nil, errors.New("a part is not signed by its streamer")
		}
		held = &part{name: name, assembly: assembly{
			layout: announced.Shards, source: announced.Streamer, cover: wire.Message{Part: announced}, heard: r.Clock.Now(),
		}}
		r.parts[name] = held
	}
	toAll, complete, err := r.collect(from, &held.assembly, m)
	if complete {
		r.unchecked = append(r.unchecked, held)
	}
	return toAll, err
}

// hasRoomFor takes a batch's worth from each of the first few proposers of the next few heights.
func (r *Receiver) hasRoomFor(announced *wire.Part) bool {
	count, size := 1, int(announced.Shards.Size)
	for name := range r.parts {
		if name.streamer == announced.Streamer && name.height == announced.Height {
			count, size = count+1, size+int(name.layout.Size)
		}
	}
	return count <= maxParts && size <= r.Genesis.MaxBatch*chain.PaymentSize &&
		announced.Shards.Size%chain.PaymentSize == 0 && slices.Contains(r.Turns.Streamers(announced.Height), announced.Streamer)
}

// Streaming reports that a part for the present height has lately come from a proposer.
func (r *Receiver) Streaming(proposer chain.Key) bool {
	var heard chain.Time
	height := r.Turns.Present().Height
	for name, held := range r.parts {
		if name.streamer == proposer && name.height == height {
			heard = max(heard, held.heard)
		}
	}
	return heard > 0 && !r.Clock.Reached(heard.Add(streamSilence))
}

// NextCheck returns a job that verifies the most urgent part, or nil. The job runs off the loop, and what it returns on it.
// Parts go one at a time, on all cores. Were they all checked at once, the batch being voted on would get only a sliver of a busy node.
func (r *Receiver) NextCheck() (job func() (done func())) {
	if r.checking != nil || len(r.unchecked) == 0 {
		return nil
	}
	held := slices.MinFunc(r.unchecked, func(a, b *part) int { return cmp.Compare(r.urgency(a), r.urgency(b)) })
	if r.urgency(held) != needed && r.finishingBatch() {
		return nil
	}
	r.checking, r.unchecked = held, slices.DeleteFunc(r.unchecked, func(other *part) bool { return other == held })
	join := held.join
	return func() func() {
		payments, err := join()
		claims := make([]chain.Claim, 0, len(payments)/chain.PaymentSize)
		for raw := range slices.Chunk(payments, chain.PaymentSize) {
			payment := chain.DecodePayment(raw)
			claims = append(claims, payment.Claim(r.ChainID))
		}
		good := err == nil && len(r.Verifier.Forged(claims)) == 0
		return func() {
			if r.checking, held.join = nil, nil; good {
				held.payments = payments
			}
		}
	}
}

// The urgency of a part that a vote or commit waits for, and of one from a failed
// round. Between them, one sent ahead has its distance from the head.
const (
	needed   = 0
	leftOver = HeightsStreamed + 1
)

func (r *Receiver) urgency(held *part) int {
	urgency := leftOver
	if held.name.height > r.head {
		urgency = int(held.name.height - r.head)
	}
	for _, d := range r.deliveries {
		if d.join != nil && d.source == held.source && slices.Contains(d.proposal.Parts, held.layout) {
			if d.at == r.Turns.Present() || r.needs(d.tip()) {
				return needed
			}
			urgency = leftOver
		}
	}
	return urgency
}

// finishingBatch reports that the cores are at work on the batch that this node
// must vote on or has committed. Work for a later height can wait for that.
func (r *Receiver) finishingBatch() bool {
	busy := func(stage chainstate.Stage) bool { return stage == chainstate.Checking || stage == chainstate.Adding }
	d := r.deliveryAt(r.Turns.Present())
	return busy(r.Chain.Batch(r.Chain.Head().Tip.ID).Stage) || (d != nil && busy(r.stageOf(d)))
}

// CheckingNeededPart reports that the cores are on a part that a vote or a commit waits for.
func (r *Receiver) CheckingNeededPart() bool {
	return r.checking != nil && r.urgency(r.checking) == needed
}

func (r *Receiver) dropOldParts() {
	maps.DeleteFunc(r.parts, func(name partName, _ *part) bool {
		named := func(d *delivery) bool {
			return d.source == name.streamer && d.at.Height == name.height && r.stillUnpacking(d)
		}
		return (name.height < r.head && r.find(named) == nil) || name.height > r.head+HeightsStreamed
	})
	r.unchecked = slices.DeleteFunc(r.unchecked, func(held *part) bool { return r.parts[held.name] != held })
}
