package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

func (r *Replica) openLedger() {
	r.ledger = headstate.New(headstate.Config{
		Jobs: r.jobs, Chain: r.chain, Store: r.cfg.Store, Log: r.cfg.Log, Stored: r.markStored, Invalid: r.markInvalid,
		Settle: func(tip chain.BatchRef) jobs.Job {
			now, dated, settle := r.now, r.chain.Batch(tip.ID).Header.Time, r.spread.Runs.Settle(tip)
			return func() func() {
				sweepDue, settled := r.cfg.Pool.FollowHead(now, dated), settle()
				return func() {
					if sweepDue {
						r.jobs.Beside(r.sweepPool)
					}
					settled()
				}
			}
		},
		LoanChanged: func() {
			r.catchUp.Retrace()
			r.carryChanged()
		},
	})
}

func (r *Replica) sweepPool() (done func()) {
	r.cfg.Pool.Sweep()
	return func() {}
}

// replaying reports a long move, as after a start, which takes seconds if millions of payments are unanchored.
func (r *Replica) replaying() bool {
	return r.ledger.Moving() && !r.ledger.Near(r.carryEnd())
}

// reach returns the head, unless a full disk has left the node at an earlier block that is past the carry. It must
// then find out there which of its orphans are still owed, since they may be what fills the disk.
func (r *Replica) reach() chain.Header {
	if last := r.chain.Published(); r.upkeep.Disk().Full && !r.ledger.Borrowed() && last.Fork == r.fork && !last.Carrying && !r.chain.Holds(r.chain.Head().Tip) {
		return last
	}
	return r.chain.Head()
}

// moveLedger keeps the head state at the tip. In a carry it goes to the target
// instead, where it usually is already: that is why a reset re-executes nothing.
func (r *Replica) moveLedger() {
	// An empty node leaves the opening balances unread until it knows that the chain has not moved on from them.
	// With no word from the anchor it reads them anyway, so that a wrong file is soon reported.
	unsure := (r.anchor.Len() == 0 && !r.reached(r.began.Add(anchorcopy.StartPatience))) || (r.carrying() && !r.orphans.Carry.Progress().Reported)
	if reach := r.reach(); reach != r.chain.Head() {
		r.ledger.FollowTo(reach.Tip)
	} else if end := r.carryEnd(); end.Seq > 0 || !unsure || r.cfg.Store.Loaded() {
		r.ledger.FollowTo(end)
	}
}
