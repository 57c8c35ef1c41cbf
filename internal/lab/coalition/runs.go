package coalition

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// An originLie is what members spread whenever they see an honest run. Each uses that run's payments
// under another name, and tries to get there first, so that proposers pick from the members' copy.
type originLie uint8

const (
	spreadNothing originLie = iota
	// spreadToProposers shows the copy to the coming proposers alone, so that every voter lacks it.
	spreadToProposers
	// spreadToFew shows it to one camp, and a forgery to the other.
	spreadToFew
	// spreadEchoes has every member send a copy of its own to all.
	spreadEchoes
	// spreadHollow announces it through relays, and stays one shard short.
	spreadHollow
	// spreadFirst races the run itself to all, as a member's own that follows another.
	spreadFirst
	// spreadJunk fills every member's credit with all the recent runs, which are mostly spent.
	spreadJunk
)

const runsKept = 8

// renamed returns the same payments in other bytes, by padding the varint that counts them.
func renamed(run []byte, padding int) []byte {
	_, size := binary.Uvarint(run)
	if size <= 0 {
		return run
	}
	count := slices.Clone(run[:size])
	count[size-1] |= 0x80
	return slices.Concat(count, bytes.Repeat([]byte{0x80}, padding%6), []byte{0}, run[size:])
}

func (c *Coalition) onRun(run []byte) {
	h, lie := c.newest, c.strategy.origin
	if h == nil || c.division() != nil || bytes.Equal(run, c.lastRun) {
		return
	}
	c.lastRun, c.seenRuns = run, append(c.seenRuns[max(len(c.seenRuns)+1-runsKept, 0):], run)
	members, honest := c.membersIn(h.Set), c.live(h.Set)
	if lie == spreadNothing || len(members) == 0 {
		return
	}
	c.world.Played(stolenRun)
	member, copied := pick(c.dice, members...), &wire.Message{Run: renamed(run, 0)}
	switch lie {
	case spreadToProposers:
		c.send(member, copied, h.Rota.Proposer(h.reached))
	case spreadToFew:
		forged := slices.Clone(run)
		forged[len(forged)-1] ^= 1
		c.send(member, copied, c.honestIn(h.Set, h.rounds[h.reached].split, theFew)...)
		c.send(member, &wire.Message{Run: forged}, c.honestIn(h.Set, h.rounds[h.reached].split, theRest)...)
	case spreadEchoes:
		for i, member := range members {
			c.send(member, &wire.Message{Run: renamed(run, i)}, honest...)
		}
	case spreadHollow:
		layout, shards := shard.Split(codec.Encode([][]byte{copied.Run}), max(2*len(honest), dripShards)%shard.MaxCount+1)
		bundle := &wire.Bundle{Origin: member, Height: h.number, Shards: layout}
		bundle.Signature = c.members[member].Sign(bundle.Claim(c.chainID).Digest)
		for i, relay := range honest[:min(len(honest), layout.Needed()-1)] {
			c.send(member, &wire.Message{Bundle: bundle, Shard: &shards[i], Relay: true}, relay)
		}
	case spreadFirst:
		c.send(member, &wire.Message{Run: run, After: c.falseAfter(run)}, honest...)
	case spreadJunk:
		c.world.Played(junkRuns)
		for i, member := range members {
			for _, seen := range c.seenRuns {
				c.send(member, &wire.Message{Run: renamed(seen, i)}, honest...)
			}
		}
	case spreadNothing:
	}
	// Its word counts only once the run is there.
	c.world.After(100*time.Millisecond, func() { c.vouch(members, copied.Run, h.Rota.Proposer(h.reached)) })
}

// onPart has every member claim to lack all that an honest proposer names, and ask it for that.
func (c *Coalition) onPart(proposer chain.Key, whole []byte) {
	step, err := pack.Decode(whole)
	if c.newest == nil || c.strategy.origin == spreadNothing || err != nil || len(step.Picks) == 0 {
		return
	}
	c.world.Played(falseLack)
	names := make([]wire.RunName, len(step.Picks))
	for i, picked := range step.Picks {
		names[i] = picked.Run
	}
	for _, member := range c.membersIn(c.newest.Set) {
		c.send(member, &wire.Message{Lacks: names}, proposer)
		c.send(member, &wire.Message{WantRuns: names}, proposer)
	}
}

// nameMissingRun makes a proposal depend on one whole part, which picks from a run that nobody has.
func (t *turn) nameMissingRun(p *wire.Proposal) {
	t.dependOn(p, pack.Step{Picks: []pack.Pick{{Run: pack.Name(p.Batch.BodyHash[:])}}})
}

// misnameRuns has voters draft from the recent honest runs, newest first and twice each, under rations that no owner has.
func (t *turn) misnameRuns(p *wire.Proposal) {
	step := pack.Step{Grants: []pack.Grant{{}, {Overdrafts: -1, Openings: -1}, {Overdrafts: math.MaxInt32, Openings: math.MaxInt32}}}
	for _, run := range slices.Backward(t.seenRuns) {
		t.world.Played(misnamedRuns)
		picked := pack.Pick{Run: pack.Name(run), Source: uint16(t.dice.IntN(len(step.Grants) + 1))}
		step.Picks = append(step.Picks, picked, picked)
	}
	t.dependOn(p, step)
}

func (t *turn) dependOn(p *wire.Proposal, step pack.Step) {
	step.Parent, step.Time, step.Last = p.Batch.ParentRef(), p.Batch.Time, true
	layout, shards := shard.Split(step.Encode(), 1)
	p.Parts = []shard.Layout{layout}
	t.drops = []*wire.Message{{Part: t.signedPart(0, layout), Shard: &shards[0]}, {Proposal: p}}
}

func (t *turn) signedPart(index int, layout shard.Layout) *wire.Part {
	part := &wire.Part{Streamer: t.leader, Fork: t.h.fork, Height: t.h.number, Round: t.r.number, Index: uint32(index), Shards: layout}
	part.Signature = t.members[t.leader].Sign(part.Claim(t.chainID).Digest)
	return part
}
