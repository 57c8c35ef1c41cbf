package courier

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/spread"
)

// draftBatches executes proposers' parts as they become ready. A voter thus makes the batch itself, and has
// only to find its header in the proposal. Whatever the parts say, what comes of them is a valid batch.
func (c *Courier) draftBatches() {
	if c.Upkeep.Disk().Full {
		return
	}
	todo := c.Spread.Receiver.Draft(c.Ledger.At())
	c.SendEach(todo.Pulls)
	for _, job := range todo.Checks {
		c.RunBeside(job)
	}
	for _, work := range todo.Works {
		c.executePart(work)
	}
	if len(c.Height.Mine) > 0 && c.Height.Ceding.Quick() {
		c.RunBeside(c.Spread.Receiver.CheckAhead())
	}
	c.RunBeside(c.Spread.Receiver.CheckHeir())
}

func (c *Courier) executePart(work spread.Work) {
	own := c.Height.Present() == work.At && c.Height.ProposerOf(work.At.Round) == c.Self
	draft := work.Draft
	var built *chain.Batch
	var refusal error
	c.Log.Debug("part checked", "at", work.At, "runs", len(work.Servings)-1, "last", work.Last)
	if draft == nil && work.Parent != c.Chain.Head().Tip && work.Parent == c.Chain.Published().Tip {
		// A node that trails never holds the head's batch, and yet its runs and clients need the room that blocks free.
		c.Ledger.FollowTo(work.Parent)
	}
	c.Ledger.NoteWorkOn(work.Parent)
	c.Jobs.Run(jobs.Ledger, "execute a part of a batch", func() error {
		err := c.Store.MoveTo(work.Parent)
		if err == nil && draft == nil {
			draft, err = c.Store.Begin(work.Parent, work.Time)
		}
		if err == nil {
			work.PlaceStandIns()
			err = draft.Append(work.Servings...)
		}
		if err == nil && work.Last {
			c.Log.Debug("batch executed", "seq", work.Parent.Seq+1, "payments", draft.Len())
			draft.Only = work.Only
			built, err = draft.Finish(work.Time)
		}
		if errors.Is(err, store.ErrSettled) || errors.Is(err, store.ErrStale) || errors.Is(err, store.ErrNotFound) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		c.Speed.Note(work.Done(draft, built, refusal, c.Speed.LastJob()))
		if built == nil {
			return
		}
		if !work.Only.ID.IsZero() {
			c.Checker.Owe(work.Only)
		}
		c.Stored(built)
		switch {
		case c.Height.Present() != work.At:
		case own:
			c.Built(work.At, built, c.Spread.Streamer.Close())
		case work.Proposer != c.Self && c.Height.Ceding.Quick() && work.At.Round == 0 && work.Proposer == c.Height.ProposerOf(0):
			// Among slow blocks voters wait for the signed proposal, since they could not pass this one on to those who lack it.
			c.Height.Proposals.Presume(c.Height.ChildWith(built.Header.Ref()), &built.Header, work.Proposer)
		}
	})
}
