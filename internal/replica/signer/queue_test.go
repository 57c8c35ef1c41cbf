package signer

import (
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
)

func TestOnlyASavedVoteOfThePresentForkComesBack(t *testing.T) {
	dir, lane, fork := created(t), jobstest.New(), chain.Fork(0)
	q := NewQueue(QueueConfig{Signer: open(t, dir), Jobs: lane.Runner, Log: slog.New(slog.DiscardHandler), Fork: func() chain.Fork { return fork }})
	var cast []chain.Ballot
	sign := func(b chain.Ballot) { q.Sign(b, func(vote chain.Vote) { cast = append(cast, vote.Ballot) }) }

	first, rival, late := ballot(0, 1, 0, chain.Prevote, 1), ballot(0, 1, 0, chain.Prevote, 2), ballot(0, 2, 0, chain.Prevote, 1)
	sign(first)
	sign(rival)
	lane.Drain()
	sign(late)
	if q.Record().Last != first {
		t.Errorf("before its job has run, the record is at %v", q.Record().Last)
	}
	fork = 1
	lane.Drain()
	if lane.Err() != nil || q.Record().Last != late {
		t.Errorf("the record is at %v, and the node stops for %v", q.Record().Last, lane.Err())
	}
	dir.FailAfter(0, syscall.EIO)
	sign(ballot(1, 3, 0, chain.Prevote, 1))
	lane.Drain()
	if !slices.Equal(cast, []chain.Ballot{first}) || lane.Err() == nil {
		t.Errorf("it cast %v, and a failed write gave %v", cast, lane.Err())
	}
}
