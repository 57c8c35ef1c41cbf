package height

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/proposals"
	"harbor.example/kestrel/internal/replica/spread"
)

// recentHeaders cover the present span, and the one before for peers that are a little behind.
const recentHeaders = 2 * anchor.DrawSpan

// A span has the headers that the first turns are drawn from, which the node may have pruned or skipped.
type span struct {
	recent  chainstate.Recent
	request peers.Request
}

// FollowSpan keeps the headers below a new head.
func (c *Current) FollowSpan() {
	c.span.recent = chainstate.NewRecent(c.Chain.Head(), recentHeaders, c.span.recent.At, c.HeaderAt)
}

// LearnHeaders takes those of a peer's headers that lead down from the ones kept.
func (c *Current) LearnHeaders(headers []chain.Header) { c.span.recent.Add(headers, recentHeaders) }

// HeaderAt returns a block at or below the head, even a recent one that the chain has pruned or skipped.
func (c *Current) HeaderAt(height chain.Height) (chain.Header, bool) {
	if b, kept := c.Chain.Block(height); kept {
		return b.Header, true
	}
	return c.span.recent.At(height)
}

// PullSpan asks for the headers that would end a guess at the turns.
func (c *Current) PullSpan() {
	oldest, above := c.span.recent.Oldest(), anchor.SpanAbove(c.Number)
	if oldest <= above+1 {
		return
	}
	if _, sure := c.turnsAt(c.Number); !sure {
		want := wire.Want{Kind: wire.WantHeaders, From: uint64(oldest - 1), Count: uint64(oldest - above - 1)}
		c.Peers.Pull(&c.span.request, want, peers.Sources{Claims: func(p *peers.Peer) bool { return p.Status.Fork == c.Fork() && p.Status.Height >= oldest-1 }})
	}
}

// RotaAt returns the turns at this height or one of the next few. They may be a guess.
func (c *Current) RotaAt(number chain.Height) chain.Rota {
	rota, _ := c.turnsAt(number)
	return rota
}

// turnsAt keeps no guess, since what it lacks may come at any time.
func (c *Current) turnsAt(number chain.Height) (rota chain.Rota, sure bool) {
	h := c.State
	kept := &h.rotas[number-h.Number]
	if *kept != nil {
		return *kept, true
	}
	rota, sure = c.Anchor.Turns(cmp.Or(h.OnlyBlock, h.parent), number, c.HeaderAt)
	if sure && c.Anchor.Len() > 0 {
		*kept = rota
	}
	return rota, sure
}

// ProposerOf returns the validator whose turn a round of this height is.
func (c *Current) ProposerOf(round chain.Round) chain.Key {
	return c.ProposerAt(c.Number, round)
}

// ProposerAt is ProposerOf for this height or one of the next few.
func (c *Current) ProposerAt(number chain.Height, round chain.Round) chain.Key {
	drawn := c.RotaAt(number).Proposer(round)
	if round > 0 {
		return drawn
	}
	if prop := c.ProposalAt(0); prop != nil && number == c.Number && c.HasDeputies() {
		return prop.Proposer
	}
	return c.firstTurn(number, drawn, func() []chain.Key { return c.deputiesAt(number) })
}

// ProposerAfter is as Proposer in proposals.Config.
func (c *Current) ProposerAfter(parent chain.Header, round chain.Round) (proposer proposals.Proposer, known bool) {
	if c.Anchor.Len() == 0 {
		return proposer, false // the turns are drawn from the anchor's log
	}
	rota, sure := c.turnsAt(c.Number)
	if parent.Height >= c.Number {
		rota, sure = c.Anchor.Turns(parent, parent.Height+1, c.HeaderAt)
	}
	proposer = proposals.Proposer{Key: rota.Proposer(round), Drawn: rota.Proposer(round), Guessed: !sure}
	if round == 0 {
		proposer.Deputies = c.deputiesAfter(parent, parent.Height+1)
		proposer.Key = c.firstTurn(parent.Height+1, proposer.Drawn, func() []chain.Key { return proposer.Deputies })
	}
	return proposer, true
}

// Proposes reports that a validator has the turn at a position, and that it is near enough for parts.
func (c *Current) Proposes(key chain.Key, at chain.Position) bool {
	h := c.State
	if at.Fork != c.Fork() || at.Height < h.Number || at.Height >= h.Number+spread.HeightsStreamed {
		return false
	}
	var first chain.Round
	if at.Height == h.Number {
		first = h.Round()
	}
	return at.Round >= first && at.Round <= first+proposals.RoundsAhead &&
		(c.RotaAt(at.Height).Proposer(at.Round) == key || c.ProposerAt(at.Height, at.Round) == key)
}
