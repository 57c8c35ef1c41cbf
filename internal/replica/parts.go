package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// Parts are taken only from the first few proposers of the next few heights, a batch's worth from each.
const (
	streamersAHeight = 4
	heightsStreamed  = 3
)

// streamSilence is how long a slow proposer may take from its last part to its proposal.
const streamSilence = time.Second

// A part is a run of payments that a coming proposer sent ahead. It is only a
// cache: a batch that points into a missing part is pulled whole.
type part struct {
	assembly
	name partName
	// payments is set once all their signatures have been found good.
	payments []byte
	// join is set from when all its shards are here until it has been checked.
	join func() ([]byte, error)
}

type partChecks struct {
	waiting []*part
	running *part
}

// A partName has more than the layout, since two proposers may stream the same leftovers.
type partName struct {
	streamer chain.Key
	height   chain.Height
	layout   shard.Layout
}

func (r *Replica) streamers(number chain.Height) []chain.Key {
	if number < r.height.number || number >= r.height.number+heightsStreamed {
		return nil
	}
	rota := r.rotaAt(number)
	return rota[:min(len(rota), streamersAHeight)]
}

func (r *Replica) onPart(p *peer, m *wire.Message) {
	announced := m.Part
	name := partName{announced.Streamer, announced.Height, announced.Shards}
	held := r.parts[name]
	if held == nil {
		if announced.Streamer == r.self || !r.hasRoomFor(announced) {
			return
		}
		if !r.cfg.Verifier.Verify(announced.Claim(r.chainID)) {
			r.complain(p, errors.New("a part is not signed by its streamer"))
			return
		}
		held = &part{name: name, assembly: assembly{
			layout: announced.Shards, source: announced.Streamer, cover: wire.Message{Part: announced}, heard: r.now,
		}}
		r.parts[name] = held
	}
	if join := r.collect(p, &held.assembly, m); join != nil {
		held.join, r.partChecks.waiting = join, append(r.partChecks.waiting, held)
	}
}

// seenStreaming reports that a part for this height has lately come from the proposer.
func (r *Replica) seenStreaming(proposer chain.Key) bool {
	var heard chain.Time
	for name, held := range r.parts {
		if name.streamer == proposer && name.height == r.height.number {
			heard = max(heard, held.heard)
		}
	}
	return heard > 0 && !r.reached(heard.Add(streamSilence))
}

func (r *Replica) hasRoomFor(announced *wire.Part) bool {
	count, size := 1, int(announced.Shards.Size)
	for name := range r.parts {
		if name.streamer == announced.Streamer && name.height == announced.Height {
			count, size = count+1, size+int(name.layout.Size)
		}
	}
	return count <= maxParts && size <= r.cfg.Genesis.MaxBatch*chain.PaymentSize &&
		announced.Shards.Size%chain.PaymentSize == 0 && slices.Contains(r.streamers(announced.Height), announced.Streamer)
}

// checkParts verifies one part at a time, on all cores. Were they all checked at
// once, the batch being voted on would get only a sliver of a busy node.
func (r *Replica) checkParts() {
	s := &r.partChecks
	s.waiting = slices.DeleteFunc(s.waiting, func(held *part) bool { return r.parts[held.name] != held })
	if s.running != nil || len(s.waiting) == 0 {
		return
	}
	held := slices.MinFunc(s.waiting, func(a, b *part) int { return cmp.Compare(r.urgency(a), r.urgency(b)) })
	if r.urgency(held) != needed && r.finishingBatch() {
		return
	}
	s.running, s.waiting = held, slices.DeleteFunc(s.waiting, func(other *part) bool { return other == held })
	join := held.join
	r.cfg.Env.Run(Parallel, func() func() {
		payments, err := join()
		claims := make([]chain.Claim, 0, len(payments)/chain.PaymentSize)
		for raw := range slices.Chunk(payments, chain.PaymentSize) {
			payment := chain.DecodePayment(raw)
			claims = append(claims, payment.Claim(r.chainID))
		}
		good := err == nil && len(r.cfg.Verifier.Forged(claims)) == 0
		return func() {
			if s.running, held.join = nil, nil; good {
				held.payments = payments
			}
		}
	})
}

// The urgency of a part that a vote or commit waits for, and of one from a failed
// round. Between them, one sent ahead has its distance from the head.
const (
	needed   = 0
	leftOver = heightsStreamed + 1
)

func (r *Replica) urgency(held *part) int {
	urgency := leftOver
	if held.name.height > r.head.Height {
		urgency = int(held.name.height - r.head.Height)
	}
	for _, o := range r.packed {
		if o.proposer == held.source && slices.Contains(o.proposal.Parts, held.layout) {
			if o == r.offerAt(r.height.round()) || r.supply.needs(o.proposal.Header.Tip) {
				return needed
			}
			urgency = leftOver
		}
	}
	return urgency
}

// finishingBatch reports that the cores are at work on the batch that this node
// must vote on or has committed. Work for a later height can wait for that.
func (r *Replica) finishingBatch() bool {
	busy := func(b *batch) bool { return b != nil && (b.state == checking || b.state == adding) }
	o := r.offerAt(r.height.round())
	return busy(r.batches[r.head.Tip.ID]) || (o != nil && busy(o.batch))
}

func (r *Replica) checkingNeededPart() bool {
	return r.partChecks.running != nil && r.urgency(r.partChecks.running) == needed
}

func (r *Replica) dropOldParts() {
	maps.DeleteFunc(r.parts, func(name partName, _ *part) bool {
		named := func(o *offer) bool {
			return o.proposer == name.streamer && o.vote.Height == name.height && r.stillUnpacking(o)
		}
		return (name.height < r.head.Height && !slices.ContainsFunc(r.packed, named)) || name.height > r.head.Height+heightsStreamed
	})
}

// unpackOffers rebuilds each proposed batch whose parts have all been checked.
func (r *Replica) unpackOffers() {
	for _, o := range r.packed {
		o.batch.partsHere = false
	}
	r.packed = slices.DeleteFunc(r.packed, func(o *offer) bool {
		if r.offers[o.vote.Position] != o || o.batch.state >= checked {
			return true
		}
		if o.batch.state == checking {
			return false // a pulled body may yet prove wrong
		}
		var parts [][]byte
		unchecked := 0
		for _, layout := range o.proposal.Parts {
			switch held := r.parts[partName{o.proposer, o.vote.Height, layout}]; {
			case held == nil:
			case held.payments != nil:
				parts = append(parts, held.payments)
			case held.join != nil:
				unchecked++
			default:
				o.partHeard = max(o.partHeard, held.heard)
			}
		}
		if len(parts) < len(o.proposal.Parts) {
			o.batch.partsHere = o.batch.partsHere || len(parts)+unchecked == len(o.proposal.Parts)
			return false
		}
		join, count := o.join, int(o.batch.header.Count)
		o.join = nil
		r.checkBody(o.batch, func() ([]byte, chain.Verifier, error) {
			packed, err := join()
			if err != nil || len(parts) == 0 {
				return packed, r.cfg.Verifier, err
			}
			body, unsent, err := pack.Unpack(packed, parts, count)
			return body, onlyAt{r.cfg.Verifier, unsent}, err
		})
		return true
	})
}

// onlyAt checks the claims at some indexes, the rest having been checked in their parts.
type onlyAt struct {
	chain.Verifier
	indexes []int
}

func (o onlyAt) Forged(claims []chain.Claim) []int {
	chosen := make([]chain.Claim, len(o.indexes))
	for i, index := range o.indexes {
		chosen[i] = claims[index]
	}
	forged := o.Verifier.Forged(chosen)
	for i, at := range forged {
		forged[i] = o.indexes[at]
	}
	return forged
}
