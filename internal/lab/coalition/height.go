package coalition

import (
	"maps"

	"harbor.example/kestrel/chain"
)

// heightsKept bounds memory. A camp that is held back trails by fewer than this.
const heightsKept = 32

type slot struct {
	fork   chain.Fork
	number chain.Height
}

func (s slot) after(other slot) bool {
	return s.fork > other.fork || (s.fork == other.fork && s.number > other.number)
}

// A height is what the coalition has seen and done in one contest.
type height struct {
	slot
	Contest
	line   line
	rounds map[chain.Round]*round
	// reached is the highest round that an honest node has voted in.
	reached chain.Round
	blocks  map[chain.Hash]chain.Header
	// backed has the block of each round in which honest nodes voted for one, oldest first.
	backed []chain.Hash
}

type round struct {
	number chain.Round
	split  split
	// block is the first that an honest node voted for.
	block chain.Hash
	// votes are the honest ones, and cast says which of its own the coalition has let go.
	votes map[chain.Step]map[chain.Key]chain.Vote
	cast  map[chain.Step]bool
}

// heightAt starts to play a height when an honest node is first seen at it.
func (c *Coalition) heightAt(at slot) *height {
	if h := c.heights[at]; h != nil || (c.newest != nil && !at.after(c.newest.slot)) {
		return h
	}
	contest, ok := c.world.Contest(at.fork, at.number)
	if !ok {
		return nil
	}
	c.line = c.nextLine(c.newest)
	h := &height{slot: at, Contest: contest, line: c.line, rounds: map[chain.Round]*round{}, blocks: map[chain.Hash]chain.Header{}}
	c.heights[at], c.newest = h, h
	maps.DeleteFunc(c.heights, func(old slot, _ *height) bool { return old.number+heightsKept < at.number })
	c.planSiege(h)
	c.roundAt(h, 0)
	return h
}

// roundAt starts to play a round, with a proposal if it is a member's turn.
func (c *Coalition) roundAt(h *height, number chain.Round) *round {
	r := h.rounds[number]
	if r == nil {
		r = &round{
			number: number, split: c.drawSplit(h, number), cast: map[chain.Step]bool{},
			votes: map[chain.Step]map[chain.Key]chain.Vote{chain.Prevote: {}, chain.Precommit: {}},
		}
		h.rounds[number] = r
		if c.isMember(h.Rota.Proposer(number)) {
			c.propose(h, r)
		}
	}
	return r
}

func (h *height) ballot(r *round, step chain.Step, value chain.Hash) chain.Ballot {
	return chain.Ballot{Position: chain.Position{Fork: h.fork, Height: h.number, Round: r.number, Step: step}, Value: value}
}
