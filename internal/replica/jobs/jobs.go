// Package jobs runs slow work beside the deciding loop, and remembers the failure that stops the node.
package jobs

import "fmt"

// A Lane is a queue of jobs beside the deciding loop.
type Lane uint8

// Each lane but Parallel runs its jobs one at a time, and finishes them in order.
const (
	Durable    Lane = iota // the node's logs and its signing record
	Ledger                 // the head state
	Final                  // the anchored state and pruning
	Saving                 // snapshots and saved heads, which take too long for finality to wait
	Ballots                // writes to a signer in another process
	Statements             // its signatures for all else that the loop says
	Parallel               // signatures, shards and reads for peers
)

// A Job runs off the loop. The function that it returns then runs on the loop.
type Job = func() (done func())

// A Runner is used only on the loop.
type Runner struct {
	start func(Lane, Job)
	err   error
	// ledgerJobs counts those that have yet to end on the Ledger lane.
	ledgerJobs int
}

// New returns a Runner that hands its jobs to start, which must not block or run them at once.
func New(start func(Lane, Job)) *Runner { return &Runner{start: start} }

// Beside runs a job that can't fail on the Parallel lane.
func (r *Runner) Beside(job Job) { r.start(Parallel, job) }

// Run runs work whose failure stops the node, and otherwise calls done unless that is nil.
func (r *Runner) Run(lane Lane, what string, work func() error, done func()) {
	if lane == Ledger {
		r.ledgerJobs++
	}
	r.start(lane, func() func() {
		err := work()
		return func() {
			if lane == Ledger {
				r.ledgerJobs--
			}
			if err != nil {
				r.Fail(fmt.Errorf("%s: %w", what, err))
			} else if done != nil && r.err == nil {
				done()
			}
		}
	})
}

// Fail stops the node. Only the first cause is kept.
func (r *Runner) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Err returns why the node must stop, or nil.
func (r *Runner) Err() error { return r.err }
