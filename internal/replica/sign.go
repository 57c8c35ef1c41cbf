package replica

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

func (r *Replica) castBallot(b chain.Ballot) {
	r.height.signing = r.height.signing || b.Step == chain.Precommit
	r.signing.Sign(b, r.casting(r.height))
}

// casting returns the call that counts and sends a vote of a height, once it is signed.
func (r *Replica) casting(h *height) func(chain.Vote) {
	return func(vote chain.Vote) {
		if i, ok := h.set.Index(r.self); ok {
			h.tally.Add(i, vote)
		}
		r.cfg.Log.Debug("voted", "at", vote.Position, "nil", vote.Value.IsZero())
		h.mine = append(slices.Clone(h.mine[max(len(h.mine)-1, 0):]), vote)
		r.broadcast(&wire.Message{Votes: []chain.Vote{vote}})
	}
}
