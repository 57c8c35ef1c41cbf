package coalition

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A show is the vote that a camp is shown.
type show uint8

const (
	showNothing show = iota
	showNil
	// showBlock votes for the round's block, and so may complete a quorum for this camp alone.
	showBlock
	// showEcho tells each node that the coalition voted as that node did.
	showEcho
	// showCertificate keeps the votes back, and hands over the quorum that they complete.
	showCertificate
	// showWish casts no vote, and asks for the next round.
	showWish
)

// A cue is the state of the honest votes that the coalition waits for.
type cue uint8

const (
	atFirstVote cue = iota
	// atTippingPoint is when the coalition's votes would make a quorum of those cast.
	atTippingPoint
	afterAllVotes
)

// echoing helps whatever the honest nodes vote for to commit.
var echoing = voting{shows: [camps]show{showEcho, showEcho}}

func (l *line) voting(step chain.Step) voting {
	if step == chain.Prevote {
		return l.prevote
	}
	return l.precommit
}

func (c *Coalition) onVote(h *height, from chain.Key, vote chain.Vote) {
	if vote.Step == chain.Propose {
		return
	}
	r := c.roundAt(h, vote.Round)
	h.reached = max(h.reached, vote.Round)
	r.votes[vote.Step][from] = vote
	if r.block.IsZero() && !vote.Value.IsZero() {
		r.block, h.backed = vote.Value, append(h.backed, vote.Value)
	}
	if vote.Step == chain.Precommit {
		c.roundAt(h, vote.Round+1)
	}
	// Each side of a divided cluster needs the coalition's votes to get anywhere.
	if c.division() != nil || h.line.voting(vote.Step).shows[r.split[from]] == showEcho {
		c.world.Played(echoedVote)
		c.vote(h, vote.Ballot, from)
	}
	for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
		if v := h.line.voting(step); !r.cast[step] && c.division() == nil && c.cued(h, r, v) {
			r.cast[step] = true
			c.cast(h, r, step, v)
		}
	}
}

func (c *Coalition) cued(h *height, r *round, v voting) bool {
	votes := r.votes[v.cueStep]
	switch v.cue {
	case atTippingPoint:
		return h.Set.IsQuorum(h.Set.StakeOf(func(key chain.Key) bool { _, voted := votes[key]; return voted || c.isMember(key) }))
	case afterAllVotes:
		return len(votes) >= len(c.live(h.Set))
	}
	return len(votes) > 0
}

func (c *Coalition) cast(h *height, r *round, step chain.Step, v voting) {
	if v.shows[theFew] != v.shows[theRest] {
		c.world.Played(splitVotes)
	}
	if v.cue == atTippingPoint {
		c.world.Played(tippedQuorum)
	}
	for side := range camps {
		c.world.After(v.delays[side], func() {
			to := c.honestIn(h.Set, r.split, side)
			switch v.shows[side] {
			case showNil:
				c.vote(h, h.ballot(r, step, chain.Hash{}), to...)
			case showBlock:
				c.vote(h, h.ballot(r, step, r.block), to...)
			case showCertificate:
				c.showCertificate(h, r, step, to)
			case showWish:
				c.wish(h, r.number+1, to)
			}
		})
	}
}

// vote has every member sign one ballot, for some nodes only.
func (c *Coalition) vote(h *height, ballot chain.Ballot, to ...chain.Key) {
	for _, member := range c.membersIn(h.Set) {
		c.send(member, &wire.Message{Votes: []chain.Vote{c.sign(member, ballot)}}, to...)
	}
}

func (c *Coalition) wish(h *height, round chain.Round, to []chain.Key) {
	for _, key := range to {
		if r := c.rivals[key]; r != nil && h.slot == (slot{r.status.Fork, r.status.Height + 1}) {
			c.world.Played(falseWish)
			status := r.status
			status.Wish = round
			for _, member := range c.membersIn(h.Set) {
				c.send(member, &wire.Message{Status: &status}, key)
			}
		}
	}
}
