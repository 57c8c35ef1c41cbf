package orphans

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/reset/replay"
)

func (o *Orphans) replayInput() replay.Input {
	reach := o.Reach()
	in := replay.Input{
		Final: o.Chain.Final(), Oldest: o.Chain.Oldest().Tip.Seq, Settled: o.Store.Settled(), Full: o.Upkeep.Disk().Full,
		Published: o.Chain.Published() == reach, OutOfReach: o.Chain.Head().Height - reach.Height,
		Enacted: o.Store.Enacted(), Plain: !o.Anchor.Allows(release.Replays), Resumes: o.Anchor.Allows(release.ReturningHolders),
		Queues: o.Anchor.Allows(release.QueuedOrphans),
	}
	if o.Fork() > 0 && o.Ledger.RestsAt(reach.Tip) {
		if o.rested.Tip != reach.Tip {
			o.rested = replay.Ledger{Tip: reach.Tip, Owed: o.Store.HeadOwed(), Book: o.Store.HeadBook()}
		}
		in.Ledger = &o.rested
	}
	return in
}

// read runs beside the ledger, so that the next batch is executed meanwhile.
func (o *Orphans) read(reading *replay.Reading) {
	reads := make([]replay.Read, len(reading.Batches))
	o.Jobs.Run(jobs.Parallel, "read orphaned batches", func() (err error) {
		for i := range reads {
			whole := reading.Batches[i].Batch
			if whole.Body == nil {
				if whole, err = o.Store.Batch(whole.Header.ID()); errors.Is(err, store.ErrNotFound) {
					whole = &chain.Batch{Header: reading.Batches[i].Header} // it was deleted as settled
				} else if err != nil {
					return err
				}
			}
			reads[i].Orphan = reading.Batches[i].Read
			if reads[i].Orphan == nil {
				reads[i].Orphan = ledger.ReadOrphan(o.ChainID, whole)
			}
			if its, err := whole.Replay(); err == nil {
				reads[i].Restated = &its.Fees
			}
		}
		return nil
	}, func() { reading.Done(reads) })
}

func (o *Orphans) review(review *replay.Review) {
	var left []*ledger.Orphan
	o.Jobs.Run(jobs.Ledger, "see which revoked payments are still open", func() (err error) {
		if left, err = o.Store.StillOpen(review.Tip, review.Orphans); err == nil && review.Reserves {
			o.Pool.Reserve(review.Reserved(left))
		}
		return headstate.UnlessSettled(err)
	}, func() { review.Done(left) })
}
