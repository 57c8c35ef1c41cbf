package spread

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// directBytes is what a proposer can send to all in less time than a second hop takes.
	directBytes = 1 << 20
	// bytesPerRelay keeps the number of messages down when there is little to send.
	bytesPerRelay = 8 << 10
	smallPart     = 64 << 10
	minShards     = 16
	// partBurst is about half of what one relay sends for a part. Nobody is waiting for a part yet, so it
	// goes in fewer, larger shards than a proposal, and every node handles fewer messages.
	partBurst = 6 << 20
	// On tracks a source sends each site its own shards, and saves the second crossing. Past trackedBytes in all, that takes longer than it saves.
	trackedBytes = 4 << 20
	// A collector's shard is about bytesPerTrack, which it sends to a site in 4 ms, and never over mostPerTrack.
	bytesPerTrack, mostPerTrack = 12 << 10, 64 << 10
	minTracks                   = 4
)

// A Send is a message for one peer, or else for its tracks.
type Send struct {
	To      chain.Key
	Message *wire.Message
}

// A Planner cuts bytes up for the relays of the moment. It may be used off the loop.
type Planner struct {
	Relays peers.Relays
	// DirectBytes is the most to send to all peers without relays. 0 is the default.
	DirectBytes int
	// Sites is how many peers take a track straight, or 0 if there are no collectors.
	Sites int
}

// A Plan is how some bytes will reach every node: as shards on tracks or dealt to relays, or with
// neither as one shard or one whole batch sent to all. The zero Plan sends just its cover.
type Plan struct {
	// Proposed says that its last part has told the voters what the block will be.
	Proposed bool

	tracked bool
	relays  []chain.Key
	layout  shard.Layout
	shards  []shard.Shard
	parts   []shard.Layout
	inline  *chain.Batch
}

// SendsDirectly reports that a body is small enough to go straight to all, with its proposal.
func (p Planner) SendsDirectly(bytes int) bool {
	return bytes*len(p.Relays) <= cmp.Or(p.DirectBytes, directBytes)
}

// Batch plans a fresh batch that was not streamed.
func (p Planner) Batch(built *chain.Batch) Plan {
	switch {
	case built.Size() > 0 && p.fitsTracks(built.Size()):
		return onTracks(built.Content())
	case p.SendsDirectly(built.Size()):
		return Plan{inline: built}
	}
	return p.forRelays(built.Content(), bytesPerRelay)
}

// part plans a part. One that is small goes straight to all even in a large set, since the last is waited for.
func (p Planner) part(step []byte) Plan {
	if p.fitsTracks(len(step)) {
		return onTracks(step)
	}
	direct := cmp.Or(p.DirectBytes, directBytes)
	if all := len(step) * len(p.Relays); all <= direct || (len(step) <= smallPart && all <= 4*direct) {
		p.Relays = nil
	}
	return p.forRelays(step, partBytesPerRelay(len(p.Relays)))
}

func (p Planner) fitsTracks(size int) bool {
	return p.Sites > 0 && 2*size*p.Sites <= trackedBytes && 2*size <= wire.TrackCount*mostPerTrack
}

func onTracks(payload []byte) Plan {
	needed := (len(payload) + bytesPerTrack - 1) / bytesPerTrack
	layout, shards := shard.Split(payload, min(max(2*needed, minTracks), wire.TrackCount))
	return Plan{tracked: true, layout: layout, shards: shards}
}

func (p Planner) forRelays(payload []byte, perRelay int) (plan Plan) {
	if len(p.Relays) > 0 {
		plan.relays = p.Relays.Deal(shardCount(len(payload), perRelay, len(p.Relays)))
	}
	plan.layout, plan.shards = shard.Split(payload, max(len(plan.relays), 1))
	return plan
}

// Describe writes the plan into a proposal, before that is signed.
func (p Plan) Describe(proposal *wire.Proposal) { proposal.Shards, proposal.Parts = p.layout, p.parts }

// Messages puts each shard under a signed proposal. It returns what to send to the relays, and to everyone.
func (p Plan) Messages(proposal *wire.Proposal) (toRelays []Send, toAll wire.Round) {
	return p.deal(proposal), wire.Round{Proposal: proposal, Batch: p.inline, Share: p.onlyShare()}
}

func (p Plan) deal(cover wire.Cover) (toRelays []Send) {
	for i := 0; p.tracked && i < len(p.shards); i++ {
		share := wire.Share{Shard: &p.shards[i], Tracks: wire.TrackOf(p.layout, uint32(i))}
		toRelays = append(toRelays, Send{Message: wire.About(cover.Over(share))})
	}
	for i, relay := range p.relays {
		toRelays = append(toRelays, Send{relay, wire.About(cover.Over(wire.Share{Shard: &p.shards[i], Relay: true}))})
	}
	return toRelays
}

// onlyShare returns the one shard that goes straight to all, or zero.
func (p Plan) onlyShare() wire.Share {
	if len(p.relays) == 0 && len(p.shards) == 1 {
		return wire.Share{Shard: &p.shards[0]}
	}
	return wire.Share{}
}

// Outgoing is what to send to single peers, and to everyone.
type Outgoing struct {
	ToEach []Send
	ToAll  *wire.Message
}

// shardsUnder is Messages for a cover that says nothing by itself.
func (p Plan) shardsUnder(cover wire.Cover) Outgoing {
	out := Outgoing{ToEach: p.deal(cover)}
	if share := p.onlyShare(); share.Shard != nil {
		out.ToAll = wire.About(cover.Over(share))
	}
	return out
}

func partBytesPerRelay(relays int) int { return max(bytesPerRelay, partBurst/max(relays, 1)) }

func shardCount(size, perRelay, relays int) int {
	return min(max(size/perRelay, minShards), relays, shard.MaxCount)
}
