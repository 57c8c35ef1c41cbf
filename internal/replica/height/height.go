// Package height owns the height being agreed on: its set, its times, its votes, and whose turn each round is.
// Only duty/vote moves it on. The other duties read it.
package height

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/cede"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/evidence"
	"harbor.example/kestrel/internal/replica/pace"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/proposals"
	"harbor.example/kestrel/internal/replica/spread"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Peers     *peers.Table
	Proposals *proposals.Table
	Ceding    *cede.Machine
	// HasDeputies reports that the set's first turns may be ceded.
	HasDeputies func() bool
}

// Current is the height after the head.
type Current struct {
	Config
	*State
	span span
}

// A State is what a node keeps for one height. Work that ends later can hold on to it, and so tell whether the height has passed.
type State struct {
	Number    chain.Height
	SetCursor uint64
	Set       *chain.Set
	// Began is when this node entered the height, and RoundBegan the present round.
	Began, RoundBegan chain.Time
	// A batch is Due whether or not payments wait. Any that do call for it once the height Opens.
	Opens, Due chain.Time
	Pause      pace.Pause
	Tally      *consensus.Tally
	Evidence   *evidence.Book
	// Rounds is nil at a fork block, which is then the OnlyBlock that is valid.
	Rounds    *consensus.Machine
	OnlyBlock chain.Header
	// Mine are this node's latest votes. The slice is replaced, never changed.
	Mine []chain.Vote

	parent chain.Header
	// These are for this height and the next ones, as far as this set can tell.
	rotas    [spread.HeightsStreamed]chain.Rota
	deputies [spread.HeightsStreamed][]chain.Key
}

// Round returns the present one.
func (s *State) Round() chain.Round {
	if s.Rounds == nil {
		return 0
	}
	return s.Rounds.Round()
}

// Wish returns the round that this node wants to be in.
func (s *State) Wish() chain.Round {
	if s.Rounds == nil {
		return 0
	}
	return s.Rounds.Wish()
}

// CountOwn takes a vote that this node has signed.
func (s *State) CountOwn(self chain.Key, vote chain.Vote) {
	if i, member := s.Set.Index(self); member {
		s.Tally.Add(i, vote)
	}
	s.Mine = append(slices.Clone(s.Mine[max(len(s.Mine)-1, 0):]), vote)
}

// Next returns the state in which the height after the head begins. The caller adds its Rounds and its Evidence.
func (c *Current) Next(opens, due chain.Time) *State {
	head := c.Chain.Head()
	h := &State{Number: head.Height + 1, parent: head, SetCursor: head.Cursor, Opens: opens, Due: due, Began: c.Now(), RoundBegan: c.Now()}
	if head.Fork < c.Fork() {
		h.OnlyBlock = c.ForkBlock()
		h.SetCursor, h.Opens, h.Due = h.OnlyBlock.SetCursor, c.Now(), c.Now()
	}
	h.Set = c.Anchor.SetAt(h.SetCursor)
	h.Tally = consensus.NewTally(h.Set)
	return h
}

// ChildWith returns the block after the head that brings a fresh batch and no registration.
func (c *Current) ChildWith(batch chain.BatchRef) chain.Header {
	block := c.Anchor.Child(c.Chain.Head(), c.Chain.Head().Cursor)
	block.Tip, block.Carrying = batch, false
	return block
}

// Position names a step of a round at this height.
func (c *Current) Position(round chain.Round, step chain.Step) chain.Position {
	return chain.Position{Fork: c.Fork(), Height: c.Number, Round: round, Step: step}
}

// Present returns the position of the present round's proposal.
func (c *Current) Present() chain.Position { return c.Position(c.Round(), chain.Propose) }
