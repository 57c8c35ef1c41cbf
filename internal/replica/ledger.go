package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

// ledgerJobs keeps the store's two states at the head and at the checkpoint.
type ledgerJobs struct {
	// at is where the head state was last sent, or zero if another job may have moved it.
	at     chain.BatchRef
	moving bool
	// arrived is the batch at which the last move ended, or the one that the ledger started from.
	arrived    uint64
	finalizing bool
	// opening says that a job has been given the opening balances to read.
	opening bool
	// borrowed says that a loan counted at the last Step.
	borrowed bool
	// finalSince is when the anchored state last moved, and weighed the last block considered for a resting snapshot.
	finalSince chain.Time
	weighed    chain.Height
	newlyFinal newlyFinal
	// began is when the node started.
	began chain.Time
	// headWeighed is when saving the head state was last considered.
	headWeighed chain.Time
}

// noteWorkOn allows for a job that leaves the head state at a batch's parent.
func (l *ledgerJobs) noteWorkOn(parent chain.BatchRef) {
	if l.at != parent {
		l.at = chain.BatchRef{}
	}
}

// replaying reports a long move, as after a start, which takes seconds if millions of payments are unanchored.
func (r *Replica) replaying() bool {
	return r.ledger.moving && r.ledger.arrived+peers.Slack < r.carryEnd().Seq
}

// moveLedger keeps the head state at the tip. In a carry it goes to the target
// instead, where it usually is already: that is why a reset re-executes nothing.
func (r *Replica) moveLedger() {
	// An empty node leaves the opening balances unread until it knows that the chain has not moved on from them.
	// With no word from the anchor it reads them anyway, so that a wrong file is soon reported.
	unsure := (r.anchor.Len() == 0 && !r.reached(r.ledger.began.Add(startPatience))) || (r.carrying() && !r.orphans.Carry().Reported)
	if end := r.carryEnd(); end.Seq > 0 || !unsure || r.cfg.Store.Loaded() {
		r.followTo(end)
	}
}

// followTo moves the head state to a stored batch, and prunes the pool there.
func (r *Replica) followTo(tip chain.BatchRef) {
	if r.ledger.moving || tip == r.ledger.at || !r.chain.BuildsOn(tip) {
		return
	}
	r.ledger.moving, r.ledger.at = true, tip
	now, settle, settled := r.now, r.spread.Runs.Settle(tip), func() {}
	r.run(Ledger, "move the ledger", func() error {
		err := r.cfg.Store.MoveTo(tip)
		if err == nil {
			r.cfg.Pool.Prune(now)
			settled = settle()
		}
		return unlessSettled(err)
	}, func() {
		r.ledger.moving, r.ledger.arrived = false, tip.Seq
		settled()
	})
}

// finalize brings the anchored state up to the checkpoint, and stops where a snapshot is due.
func (r *Replica) finalize() {
	// A carry waits for its coldest voters, so they execute no batch a second time until they hold them all.
	if r.ledger.finalizing || r.catchUp.Installing() || (r.carrying() && r.backlog.busy()) {
		return
	}
	if r.restingSnapshotDue() {
		r.snapshot()
		return
	}
	anchored := r.anchor.Anchored()
	block, snapshot := r.chain.Final(), false
	for i, _ := r.anchor.AnchoredAt(r.chain.Final().Height + 1); i < len(anchored) && anchored[i].Height <= r.chain.Published().Height && !snapshot; i++ {
		block, snapshot = anchored[i], r.snapshotDue(block, anchored[i])
	}
	if block == r.chain.Final() {
		return
	}
	r.requireOnChain(block)
	r.ledger.finalizing = true
	r.run(Final, "apply anchored batches", func() error { return r.cfg.Store.Finalize(block) }, func() {
		r.ledger.finalizing = false
		if block.Height <= r.chain.Final().Height {
			return // a fetched snapshot has overtaken it
		}
		r.ledger.newlyFinal = append(r.ledger.newlyFinal.asOf(r.now), finalStep{r.chain.Final().Height + 1, r.now})
		r.chain.Finalize(block)
		r.ledger.finalSince = r.now
		r.cfg.Observer.Finalized(block)
		if snapshot {
			r.snapshot()
		}
	})
}

// saveHead writes the head state to disk if a start would otherwise take long to reach it: it rests on a loan,
// or on many unanchored payments. It leaves a carry alone, since every payment waits for that.
func (r *Replica) saveHead() {
	l, tip := &r.ledger, r.chain.Head().Tip
	if l.finalizing || r.carrying() || l.moving || l.at != tip || !r.chain.BuildsOn(tip) {
		return
	}
	loan, counts := r.chain.Loan()
	saved := r.cfg.Store.SavedHead()
	if !counts || saved >= loan.Seq {
		if r.now.Sub(max(l.finalSince, l.headWeighed)) < restingAfter {
			return
		}
		l.headWeighed = r.now
		// Loading a state costs about as much as executing its size in payments. Once there is one, a newer costs no more.
		size := r.cfg.Store.SnapshotBytes()
		if bytesSince(r.chain, r.chain.Final().Tip.Seq) <= size || bytesSince(r.chain, saved) <= size/4 {
			return
		}
	}
	if !r.hasRoomForSnapshot() {
		return
	}
	l.finalizing = true
	r.freeze(tip, func(view *store.View) {
		if view == nil {
			l.finalizing = false
			return
		}
		r.run(Final, "save the head state", func() error { return r.cfg.Store.SaveHead(view) }, func() { l.finalizing = false })
	})
}

// bytesSince measures the payments from the head's tip down to a batch.
func bytesSince(s *chainstate.State, seq uint64) (bytes int64) {
	for b := s.Batch(s.Head().Tip.ID); b.Known() && b.Header.Seq > seq; b = s.Batch(b.Header.Parent) {
		bytes += int64(b.Header.Count) * chain.EntrySize
	}
	return bytes
}
