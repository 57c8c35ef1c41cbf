package signer

import (
	"errors"
	"log/slog"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/jobs"
)

// A Queue is how the deciding loop uses a Signer. Each call is a job on the Durable lane, behind
// all that was written before it. So a switch, a lock or a commit is on disk before the next signature.
type Queue struct {
	signer *Signer
	jobs   *jobs.Runner
	log    *slog.Logger
	fork   func() chain.Fork
	record Record
}

// NewQueue takes a signer that no job is using. fork returns the node's present one.
func NewQueue(signer *Signer, runner *jobs.Runner, log *slog.Logger, fork func() chain.Fork) *Queue {
	return &Queue{signer: signer, jobs: runner, log: log, fork: fork, record: signer.Record()}
}

// Record returns the signer's as of the last finished job.
func (q *Queue) Record() Record { return q.record }

// Sign calls done with the vote, unless the signer refuses or its fork has been left meanwhile.
func (q *Queue) Sign(b chain.Ballot, done func(chain.Vote)) {
	q.sign(func() (chain.Vote, error) { return q.signer.Sign(b) }, done)
}

// SignForkBlock is Sign for a fork block.
func (q *Queue) SignForkBlock(block chain.Header, done func(chain.Vote)) {
	q.sign(func() (chain.Vote, error) { return q.signer.SignForkBlock(block) }, done)
}

// Mark saves what start-up has found out.
func (q *Queue) Mark(marks Marks) {
	q.update(func() error { return q.signer.Mark(marks) }, func() {})
}

// MarkNow is Mark for a queue that has run no job yet.
func (q *Queue) MarkNow(marks Marks) error {
	err := q.signer.Mark(marks)
	q.record = q.signer.Record()
	return err
}

// KeepQuorum saves a prevote quorum ahead of the precommit that it leads to.
func (q *Queue) KeepQuorum(cert *chain.Certificate) {
	q.jobs.Run(jobs.Durable, "signer", func() error { return q.signer.KeepQuorum(cert) }, nil)
}

func (q *Queue) sign(sign func() (chain.Vote, error), done func(chain.Vote)) {
	var vote chain.Vote
	var refusal error
	q.update(func() (err error) {
		vote, err = sign()
		if errors.Is(err, ErrRefused) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		if refusal != nil {
			q.log.Debug("did not sign", "cause", refusal)
		} else if vote.Fork == q.fork() {
			done(vote)
		}
	})
}

func (q *Queue) update(work func() error, done func()) {
	var record Record
	q.jobs.Run(jobs.Durable, "signer", func() error {
		err := work()
		record = q.signer.Record()
		return err
	}, func() {
		q.record = record
		done()
	})
}
