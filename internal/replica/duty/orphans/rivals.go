package orphans

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// A search looks through a proposed batch for the rivals of revoked payments that wait.
type search struct {
	batch   chain.BatchRef
	verdict consensus.Verdict
}

// judgeRivals refuses a fresh batch with a payment that an honest proposer would have kept out.
func (o *Orphans) judgeRivals(batch *chain.BatchHeader) consensus.Verdict {
	switch ref := batch.Ref(); {
	case o.Replay.Held() == 0 || batch.Count == 0 || !o.Chain.Holds(ref): // the question is put again once it is checked
		return consensus.Accept
	case o.searched != nil && o.searched.batch == ref:
		return o.searched.verdict
	case !o.Ledger.RestsAt(batch.ParentRef()) || o.rested.Tip != batch.ParentRef() || o.Replay.AwaitsReview():
		return consensus.Checking
	}
	guarded, s := o.Replay.Voter.Guarded(), &search{batch.Ref(), consensus.Accept}
	o.searched = s
	if len(guarded) == 0 {
		return s.verdict
	}
	found := false
	s.verdict = consensus.Checking
	o.Jobs.Run(jobs.Ledger, "look for rivals of revoked payments", func() (err error) {
		if found, err = o.holdsRival(batch, guarded); errors.Is(err, store.ErrNotFound) {
			return nil
		}
		return headstate.UnlessSettled(err)
	}, func() {
		s.verdict = consensus.Accept
		if found {
			s.verdict = consensus.Refuse
			o.Log.Warn("a proposed batch holds the rival of a revoked payment", "seq", batch.Seq)
		}
	})
	return s.verdict
}

// holdsRival goes by the pool first, which is quick, but may trail the ledger and knows orphans that are not guarded.
func (o *Orphans) holdsRival(batch *chain.BatchHeader, guarded []*ledger.Orphan) (bool, error) {
	whole, err := o.Store.Batch(batch.ID())
	if err != nil {
		return false, err
	}
	proposed := ledger.ReadOrphan(o.ChainID, whole).Payments
	if !o.Pool.HoldsRival(proposed) {
		return false, nil
	}
	waiting, err := o.Store.StillOpen(batch.ParentRef(), guarded)
	return err == nil && o.Pool.HoldsRivalOf(waiting, proposed), err
}
