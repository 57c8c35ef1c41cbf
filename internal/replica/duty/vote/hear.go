package vote

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/network"
)

// earlyVotesKept is how many of a peer's votes for later heights wait for this node to get there.
const earlyVotesKept = 4

// OnVotes takes a peer's own votes.
func (v *Voter) OnVotes(p *network.Peer, votes []chain.Vote) {
	for _, vote := range votes[:min(len(votes), earlyVotesKept)] {
		v.onVote(p, vote)
	}
}

func (v *Voter) onVote(p *network.Peer, vote chain.Vote) {
	p.NoteSigned(vote)
	h := v.Height.State
	switch {
	case vote.Fork == v.Fork() && vote.Height == h.Number:
		h.Evidence.OnVote(p.Key, vote)
	case (vote.Fork > v.Fork() || (vote.Fork == v.Fork() && vote.Height > h.Number)) && !slices.Contains(p.Early, vote):
		p.Early = append(p.Early[max(len(p.Early)+1-earlyVotesKept, 0):], vote)
	}
}
