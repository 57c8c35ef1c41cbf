// Package coalition owns the moves of hostile validators that act as one. It
// watches what honest nodes send, and chooses who hears what and when. It has no
// clock, socket or goroutine: a World carries out its moves, so the same
// strategies can play in the simulator and against real processes.
//
// Each member also runs an ordinary node, which keeps it linked and in step.
// The coalition censors that node, and signs all votes and proposals itself.
package coalition

import (
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// silentAfter is how long an honest node may say nothing before the coalition plans without it.
const silentAfter = 3 * time.Second

// A World is what any coalition can do, with its own keys and links. No method may call back into it.
type World interface {
	Now() chain.Time
	After(time.Duration, func())
	// Send passes a message over a member's link, uncensored.
	Send(from, to chain.Key, m *wire.Message)
	// Contest describes a height, unless its parent is undecided or it holds a fork block.
	Contest(chain.Fork, chain.Height) (Contest, bool)
	// Redraw has a member register its present stake again. It returns the idle block that takes
	// in all registrations so far, and the rota that would follow that block.
	Redraw(member chain.Key, idle chain.Header) (block chain.Header, next chain.Rota, ok bool)
	// Batch builds a new valid batch on a tip. It returns nil if it can't.
	Batch(tip chain.BatchRef) *chain.Batch
	// Played reports each use of a tactic.
	Played(tactic string)
}

// A Contest is what anyone can know of a height before it starts.
type Contest struct {
	Set  *chain.Set
	Rota chain.Rota
	// Idle is the block that would change nothing.
	Idle chain.Header
}

// A Coalition is some validators' keys, under one will.
type Coalition struct {
	world   World
	chainID chain.Hash
	dice    *rand.Rand
	members map[chain.Key]chain.Signer

	strategy strategy
	// line is how the newest height is being played.
	line line

	rivals  map[chain.Key]*rival
	heights map[slot]*height
	newest  *height
	// hoard has certificates that the coalition completed with its own signatures, oldest first.
	hoard []chain.Certificate
	// shown has the one that each node has been offered.
	shown map[chain.Key]*chain.Certificate

	// lastRun is the newest honest run, and seenRuns the last few, oldest first.
	lastRun  []byte
	seenRuns [][]byte
	// ownerDrip is how long members sit on lastOwnRun.
	lastOwnRun []byte
	ownerDrip  time.Duration
	// flooded is the last height that had a flood.
	flooded *height

	// siege is set while the coalition also rules the honest nodes' links and machines.
	siege *siege
}

// A rival is an honest node, as it last described itself.
type rival struct {
	status wire.Status
	heard  chain.Time
}

// New draws a strategy. The same dice and the same observations give the same moves.
func New(world World, chainID chain.Hash, dice *rand.Rand) *Coalition {
	return &Coalition{
		world: world, chainID: chainID, dice: dice, strategy: drawStrategy(dice), line: drawLine(dice),
		members: map[chain.Key]chain.Signer{}, rivals: map[chain.Key]*rival{}, heights: map[slot]*height{},
		shown: map[chain.Key]*chain.Certificate{},
	}
}

// Enlist adds a member.
func (c *Coalition) Enlist(key chain.Signer) { c.members[key.Public()] = key }

func (c *Coalition) isMember(key chain.Key) bool { return c.members[key] != nil }

// Observe shows the coalition a message that an honest node has just sent, to anyone.
func (c *Coalition) Observe(from chain.Key, m *wire.Message) {
	if s := m.Status; s != nil {
		c.rivals[from] = &rival{status: *s, heard: c.world.Now()}
		if h := c.heightAt(slot{s.Fork, s.Height + 1}); h != nil {
			c.roundAt(h, s.Wish)
		}
		c.pressSiege()
	}
	if p := m.Proposal; p != nil {
		if h := c.heightAt(slot{p.Header.Fork, p.Header.Height}); h != nil {
			h.blocks[p.Header.Hash()] = p.Header
		}
	}
	if len(m.Run) > 0 {
		c.onRun(m.Run)
	}
	for _, payments := range [][]byte{m.Handed, m.Payments} {
		if len(payments) > 0 {
			c.flood(payments)
		}
	}
	if m.Part != nil && m.Shard != nil && m.Part.Shards.Count == 1 {
		c.onPart(m.Part.Streamer, m.Shard.Data[:min(len(m.Shard.Data), int(m.Part.Shards.Size))])
	}
	for _, vote := range m.Votes {
		if h := c.heightAt(slot{vote.Fork, vote.Height}); h != nil {
			c.onVote(h, from, vote)
		}
	}
}

// Overhear shows the coalition a message that has reached a member. The member's own node gets it too.
func (c *Coalition) Overhear(member, from chain.Key, m *wire.Message) {
	if m.Want != nil {
		c.answerFromHoard(member, from, m.Want.Kind)
	}
	if m.Envelope != nil {
		c.relay(member, m.Envelope)
	}
	if age := c.strategy.pongAge; m.Ping != 0 && age != never {
		c.world.Played(falsePong)
		c.world.Send(member, from, &wire.Message{Pong: m.Ping.Add(-age)})
	}
}

// live lists the honest validators of a set that have lately been heard.
func (c *Coalition) live(set *chain.Set) (keys []chain.Key) {
	for _, v := range set.Members() {
		if r := c.rivals[v.Key]; r != nil && c.world.Now().Sub(r.heard) < silentAfter {
			keys = append(keys, v.Key)
		}
	}
	return keys
}

func (c *Coalition) sign(member chain.Key, ballot chain.Ballot) chain.Vote {
	return chain.Vote{Ballot: ballot, Signature: c.members[member].Sign(ballot.Digest(c.chainID))}
}

func (c *Coalition) membersIn(set *chain.Set) (keys []chain.Key) {
	for _, v := range set.Members() {
		if c.isMember(v.Key) {
			keys = append(keys, v.Key)
		}
	}
	return keys
}

func (c *Coalition) send(from chain.Key, m *wire.Message, to ...chain.Key) {
	for _, key := range to {
		c.world.Send(from, key, m)
	}
}
