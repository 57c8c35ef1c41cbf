package replica

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/spread"
)

// draftBatches executes proposers' parts as they become ready. A voter thus makes the batch itself, and has
// only to find its header in the proposal. Whatever the parts say, what comes of them is a valid batch.
func (r *Replica) draftBatches() {
	if r.upkeep.Disk().Full {
		return
	}
	todo := r.spread.Receiver.Draft(r.ledger.At())
	r.sendEach(todo.Pulls)
	for _, job := range todo.Checks {
		r.runBeside(job)
	}
	for _, work := range todo.Works {
		r.executePart(work)
	}
}

func (r *Replica) executePart(work spread.Work) {
	own := turns{r}.Present() == work.At && r.proposerOf(work.At.Round) == r.self
	draft := work.Draft
	var built *chain.Batch
	var refusal error
	r.cfg.Log.Debug("part checked", "at", work.At, "runs", len(work.Servings)-1, "last", work.Last)
	if draft == nil && work.Parent != r.chain.Head().Tip && work.Parent == r.chain.Published().Tip {
		// A node that trails never holds the head's batch, and yet its runs and clients need the room that blocks free.
		r.ledger.FollowTo(work.Parent)
	}
	r.ledger.NoteWorkOn(work.Parent)
	r.jobs.Run(Ledger, "execute a part of a batch", func() error {
		err := r.cfg.Store.MoveTo(work.Parent)
		if err == nil && draft == nil {
			draft, err = r.cfg.Store.Begin(work.Parent, work.Time)
		}
		if err == nil {
			work.PlaceVoids()
			err = draft.Append(work.Servings...)
		}
		if err == nil && work.Last {
			r.cfg.Log.Debug("batch executed", "seq", work.Parent.Seq+1, "payments", draft.Len())
			built, err = draft.Finish(work.Time)
		}
		if errors.Is(err, store.ErrSettled) || errors.Is(err, store.ErrStale) || errors.Is(err, store.ErrNotFound) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		work.Done(draft, built, refusal)
		if built == nil {
			return
		}
		r.markStored(built)
		if own && (turns{r}).Present() == work.At {
			r.proposeBuilt(work.At, built, r.spread.Streamer.Close())
		}
	})
}
