package replica

import (
	"cmp"
	"slices"
)

// backlogChecks is how many old batches are checked at once. Each check uses every core, and
// a second fills the gaps. More would only put a vote's or a proposal's check behind them.
const backlogChecks = 2

// backlog is the work that a node has in hand while it catches up on many batches.
type backlog struct {
	// waiting are the checks that have yet to start, oldest batch first.
	waiting          []waitingCheck
	checking, adding int
}

type waitingCheck struct {
	seq uint64
	job func() (done func())
}

func (b *backlog) busy() bool { return b.checking+b.adding > 0 }

// checkInTurn runs the check of an old batch when its turn comes.
func (r *Replica) checkInTurn(seq uint64, job func() (done func())) {
	b := &r.backlog
	at, _ := slices.BinarySearchFunc(b.waiting, seq, func(c waitingCheck, seq uint64) int { return cmp.Compare(c.seq, seq) })
	b.waiting = slices.Insert(b.waiting, at, waitingCheck{seq, job})
	r.startChecks()
}

func (r *Replica) startChecks() {
	for b := &r.backlog; b.checking < backlogChecks && len(b.waiting) > 0; b.checking++ {
		job := b.waiting[0].job
		b.waiting = slices.Delete(b.waiting, 0, 1)
		r.cfg.Env.Run(Parallel, func() func() {
			done := job()
			return func() {
				b.checking--
				done()
				r.startChecks()
			}
		})
	}
}
