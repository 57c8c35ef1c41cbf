package replica

import (
	"math/bits"
	"time"

	"harbor.example/kestrel/chain"
)

// leastSnapshotGap is the fewest bytes of payments that call for a snapshot ahead of SnapshotEvery.
const leastSnapshotGap = 512 << 20

// restingAfter is how long the checkpoint stands still before its state is worth a snapshot.
const restingAfter = 10 * time.Second

// restingSnapshotDue reports whether to take a snapshot of a checkpoint that a reset has gone back to, or may.
// Joiners and restarted nodes then replay only the orphans, and not also the blocks since the last snapshot.
func (r *Replica) restingSnapshotDue() bool {
	l, final := &r.ledger, r.chain.Final()
	if l.finalSince == 0 {
		l.finalSince = r.now
	}
	if final.Height == l.weighed || final != r.anchor.Checkpoint() || (final.Fork == r.fork && r.now.Sub(l.finalSince) < restingAfter) {
		return false
	}
	l.weighed = final.Height
	since := r.chain.Oldest().Height
	if kept := r.cfg.Store.Snapshots(); len(kept) > 0 {
		since = max(since, kept[len(kept)-1])
	}
	from, _ := r.chain.Block(since)
	to, _ := r.chain.Block(final.Height)
	// A shorter replay costs less than the snapshot would.
	return int64(to.Payments-from.Payments)*chain.EntrySize > r.cfg.Store.SnapshotBytes()/4
}

// snapshotDue reports whether to take a snapshot at an anchored block, given the one before.
// That follows from the chain alone, so it is the same block on every node.
func (r *Replica) snapshotDue(before, block chain.Header) bool {
	every := r.cfg.SnapshotEvery
	if period := block.Tip.Seq / every; period > before.Tip.Seq/every && period+1 >= r.anchor.Checkpoint().Tip.Seq/every {
		return true
	}
	// A large ledger waits for at least its own size. Rounding keeps nodes whose heads differ in step.
	gap := max(leastSnapshotGap, int64(1)<<bits.Len64(uint64(r.cfg.Store.SnapshotBytes())))
	for tip := block.Tip; tip.Seq > before.Tip.Seq; {
		header, known := r.cfg.Store.BatchHeader(tip.ID)
		if !known {
			return false
		}
		if endsStretch(header, every, gap, r.cfg.Store.BatchHeader) {
			return true
		}
		tip = header.ParentRef()
	}
	return false
}

// endsStretch reports whether a batch ends an aligned run of gap bytes. The run's length is the largest power
// of two that divides the batch's number, so no count since the last snapshot is needed, which nodes might not share.
func endsStretch(last chain.BatchHeader, longest uint64, gap int64, headerOf func(chain.Hash) (chain.BatchHeader, bool)) bool {
	header, known := last, true
	for left := min(last.Seq&-last.Seq, longest); left > 0 && known; left-- {
		if gap -= int64(header.Count) * chain.EntrySize; gap <= 0 {
			return true
		}
		header, known = headerOf(header.Parent)
	}
	return false
}

func (r *Replica) snapshot() {
	if r.hasRoomForSnapshot() {
		r.tidy("write a snapshot", func() (uint64, error) {
			err := r.cfg.Store.Snapshot()
			return r.cfg.Store.PruneLimit(r.cfg.RetainBytes), err
		})
	}
}

// shed frees bytes at the cost of history, since a node that stops serves none.
func (r *Replica) shed(bytes int64) {
	maySnapshot, forgotten := r.hasRoomForSnapshot(), min(r.chain.Oldest().Tip.Seq, r.mayPrune())
	if r.keepsOrphans() {
		forgotten = 0
	}
	r.tidy("make room on the disk", func() (uint64, error) {
		// Batches from before a fetched snapshot are still on disk, though no block leads to them.
		if err := r.cfg.Store.Prune(forgotten); err != nil {
			return 0, err
		}
		return r.cfg.Store.Shed(bytes, maySnapshot)
	})
}

// tidy runs a job on the snapshots, and then prunes up to the batch that it returns.
func (r *Replica) tidy(what string, job func() (limit uint64, err error)) {
	r.ledger.finalizing = true
	var limit uint64
	r.run(Final, what, func() (err error) {
		limit, err = job()
		return err
	}, func() {
		r.ledger.finalizing = false
		r.prune(limit)
	})
}

// prune forgets history up to a batch, unless a carry or fallback may still need orphans among it.
func (r *Replica) prune(limit uint64) {
	through := r.chain.Oldest()
	for b, ok := r.chain.Block(through.Height + 1); ok && b.Header.Tip.Seq < limit && !r.retains(b.Header); b, ok = r.chain.Block(through.Height + 1) {
		through = b.Header
	}
	if through == r.chain.Oldest() || r.keepsOrphans() {
		return
	}
	if r.room.status.Shedding {
		r.cfg.Log.Warn("the disk is short of room, so this node deletes its oldest history", "through_height", through.Height)
	}
	firstSegment := r.chain.Prune(through)
	r.cfg.Observer.Pruned(through)
	r.catchUp.Retrace()
	forget, err := r.anchorLog.Forget(through.Height)
	if r.saveAnchorLog(forget); err != nil {
		r.fail(err)
	}
	r.run(Final, "prune batches", func() error { return r.cfg.Store.Prune(through.Tip.Seq) }, nil)
	if firstSegment > 0 {
		r.run(Durable, "prune blocks", func() error { return r.blockLog.DropBefore(firstSegment) }, nil)
	}
}
