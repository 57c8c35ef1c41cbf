package replica

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

func (r *Replica) castBallot(b chain.Ballot) {
	r.height.signing = r.height.signing || b.Step == chain.Precommit
	r.castVote(func() (chain.Vote, error) { return r.signer.Sign(b) })
}

func (r *Replica) castVote(sign func() (chain.Vote, error)) {
	h := r.height
	r.sign(sign, func(vote chain.Vote) {
		if i, ok := h.set.Index(r.self); ok {
			h.tally.Add(i, vote)
		}
		r.cfg.Log.Debug("voted", "at", vote.Position, "nil", vote.Value.IsZero())
		h.mine = append(slices.Clone(h.mine[max(len(h.mine)-1, 0):]), vote)
		r.broadcast(&wire.Message{Votes: []chain.Vote{vote}})
	})
}

// sign calls done with the vote, unless the signer refuses or its fork has been left meanwhile.
func (r *Replica) sign(sign func() (chain.Vote, error), done func(chain.Vote)) {
	var vote chain.Vote
	var refusal error
	r.updateSigner(func() (err error) {
		if vote, err = sign(); errors.Is(err, signer.ErrRefused) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		if refusal != nil {
			r.cfg.Log.Debug("did not sign", "cause", refusal)
		} else if vote.Fork == r.fork {
			done(vote)
		}
	})
}

func (r *Replica) updateSigner(job func() error, done func()) {
	var record signer.Record
	r.jobs.Run(Durable, "signer", func() error {
		err := job()
		record = r.signer.Record()
		return err
	}, func() {
		r.record = record
		done()
	})
}
