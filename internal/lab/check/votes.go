package check

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// A SeenVote is a vote or proposal that an honest validator sent.
type SeenVote struct {
	// Link tells apart the connections that votes came over, since only each keeps its order.
	Link   int
	Signer chain.Key
	Vote   chain.Vote
}

func (j *judge) checkVotes() {
	type turn struct {
		signer chain.Key
		at     chain.Position
	}
	type link struct {
		signer chain.Key
		number int
	}
	// Signatures are checked only for the votes that would convict.
	signed := func(votes ...*SeenVote) bool {
		for _, v := range votes {
			if !(keys.Verifier{}).Verify(v.Vote.Claim(j.Parts[0].Record.ChainID, v.Signer)) {
				j.add(Agreement, "validator %s sent a vote at %s that it did not sign", v.Signer, v.Vote.Position)
				return false
			}
		}
		return true
	}
	cast, highest := map[turn]*SeenVote{}, map[link]*SeenVote{}
	for i := range j.Votes {
		v := &j.Votes[i]
		earlier, repeat := cast[turn{v.Signer, v.Vote.Position}]
		if repeat && earlier.Vote.Value != v.Vote.Value && signed(earlier, v) {
			j.add(Agreement, "validator %s signed both %s and %s at %s", v.Signer, earlier.Vote.Value, v.Vote.Value, v.Vote.Position)
		}
		if !repeat {
			cast[turn{v.Signer, v.Vote.Position}] = v
		}
		top := highest[link{v.Signer, v.Link}]
		if top == nil || v.Vote.Fork > top.Vote.Fork {
			highest[link{v.Signer, v.Link}] = v
		} else if !repeat && v.Vote.Fork < top.Vote.Fork && signed(top, v) {
			j.add(Agreement, "validator %s signed at %s after it signed at %s", v.Signer, v.Vote.Position, top.Vote.Position)
		}
	}
}
