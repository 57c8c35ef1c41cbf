package height

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/proposals"
)

// ProposalAt returns the proposal that is kept for a round, or nil.
func (c *Current) ProposalAt(round chain.Round) *proposals.Proposal {
	return c.Proposals.At(c.Position(round, chain.Propose))
}

// IsInPlay reports that the present round may yet commit a batch, or that a quorum has prevoted for it.
func (c *Current) IsInPlay(ref chain.BatchRef) bool {
	prop := c.ProposalAt(c.Round())
	return (prop != nil && prop.Signed.Header.Tip == ref) || c.Evidence.Backs(ref)
}

// PrevotersOf matches the validators that have prevoted for a round's proposal, which must be kept.
func (c *Current) PrevotersOf(round chain.Round) func(chain.Key) bool {
	h, at, block := c.State, c.Position(round, chain.Prevote), c.ProposalAt(round).Hash
	return func(key chain.Key) bool {
		vote, _ := h.voteOf(key, at)
		return vote.Value == block
	}
}

// BackersOf matches the peers that have proposed a batch in the present round, or prevoted for it.
func (c *Current) BackersOf(ref chain.BatchRef) func(*peers.Peer) bool {
	h := c.State
	prop := c.ProposalAt(h.Round())
	return func(p *peers.Peer) bool {
		if prop != nil && prop.Proposer == p.Key && prop.Signed.Batch != nil && prop.Signed.Header.Tip == ref {
			return true
		}
		vote, voted := h.voteOf(p.Key, c.Position(h.Round(), chain.Prevote))
		block, _ := h.Evidence.Candidate(vote.Value)
		return voted && block.Tip == ref
	}
}

// Bridges reports that a key is suspended, and not for signing twice. It casts no vote that would show what it
// holds, and yet it may be the only way between two groups of voters.
func (c *Current) Bridges(key chain.Key) bool {
	set := c.Set
	return len(set.Seated()) > len(set.Voters()) && !set.Has(key) && !c.Anchor.HasSignedTwice(key) &&
		slices.ContainsFunc(set.Seated(), func(v chain.Validator) bool { return v.Key == key })
}

func (s *State) voteOf(key chain.Key, at chain.Position) (chain.Vote, bool) {
	i, member := s.Set.Index(key)
	if !member {
		return chain.Vote{}, false
	}
	return s.Tally.Cast(i, at)
}
