package vote

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/height"
)

// cast is what this process has signed at the present height.
type cast struct {
	// begun says that it has signed the fork block, or looked for a vote to send again.
	begun     bool
	precommit bool
}

func (v *Voter) castBallot(b chain.Ballot) {
	v.cast.precommit = v.cast.precommit || b.Step == chain.Precommit
	v.Log.Debug("voting", "at", b.Position)
	v.Signing.Sign(b, v.casting(v.Height.State))
}

// casting returns the call that counts and sends a vote of a height, once it is signed.
func (v *Voter) casting(h *height.State) func(chain.Vote) {
	asked := v.Now()
	return func(vote chain.Vote) {
		v.Height.Ceding.NoteSigning(v.Now().Sub(asked))
		h.CountOwn(v.Self, vote)
		v.Votes++
		if vote.Value.IsZero() {
			v.NilVotes++
		}
		v.Log.Debug("voted", "at", vote.Position, "nil", vote.Value.IsZero())
		v.Heart.Broadcast(wire.News{Votes: []chain.Vote{vote}}, nil)
	}
}

// signForkBlock asks nothing of the signing record, since a fork block has only one valid value.
func (v *Voter) signForkBlock() {
	h := v.Height.State
	if !v.cast.begun && h.Set.Has(v.Self) && !v.Unstarted() && v.Permit.QuorumHasSavedReset() {
		v.cast.begun = true
		v.Signing.SignForkBlock(h.OnlyBlock, v.casting(h))
	}
}
