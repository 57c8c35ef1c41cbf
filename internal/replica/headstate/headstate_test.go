package headstate

import (
	"log/slog"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
)

// A rig is a machine and its store, which takes so many batches of a run and then gives err.
type rig struct {
	Store
	*jobstest.Queue
	m       *Machine
	made    chainstatetest.Chain
	known   *chainstate.State
	takes   int
	err     error
	settled []uint64
}

func (r *rig) MoveTo(chain.BatchRef) error        { return r.err }
func (r *rig) AddRun([]*chain.Batch) (int, error) { return r.takes, r.err }

func newRig() *rig {
	r := &rig{Queue: jobstest.New()}
	r.made, r.known = chainstatetest.New(3)
	r.made.Commit(r.known, 3)
	gauges, _ := jobs.NewGauges(nil, nil)
	r.m = New(Config{
		Jobs: r.Runner, Chain: r.known, Store: r, Log: slog.New(slog.DiscardHandler), Speed: gauges.Speed,
		Settle: func(tip chain.BatchRef) jobs.Job {
			return func() func() { return func() { r.settled = append(r.settled, tip.Seq) } }
		},
		Stored:  func(whole *chain.Batch) { r.known.Add(whole.Header) },
		Invalid: func(ref chain.BatchRef, _ error) { r.known.Refuse(ref.ID) },
	})
	return r
}

func TestOneMoveAtATimeAndOnlyToAStoredBatch(t *testing.T) {
	r := newRig()
	first, second, missing := r.made.Batches[1], r.made.Batches[2], r.made.Batches[3]
	r.known.Store(first)
	r.known.Store(second)
	for _, batch := range []chain.BatchHeader{missing, first, second} {
		r.m.FollowTo(batch.Ref())
	}
	if r.m.RestsAt(first.Ref()) {
		t.Error("it rests before its job has run")
	}
	r.Drain()
	if !r.m.RestsAt(first.Ref()) || !slices.Equal(r.settled, []uint64{1}) {
		t.Errorf("it is at batch %d, and settled %v", r.m.At().Seq, r.settled)
	}
	r.m.NoteWorkOn(second.Ref())
	r.err = store.ErrSettled
	r.m.FollowTo(first.Ref())
	if r.Len() != 1 {
		t.Fatal("it trusts a place that another job has moved it from")
	}
	r.Drain()
	if r.Err() != nil || len(r.settled) != 1 {
		t.Errorf("a move that was overtaken settled %v, and gave %v", r.settled, r.Err())
	}
}

func TestARunIsKeptUpToItsInvalidBatch(t *testing.T) {
	r := newRig()
	r.takes, r.err = 1, store.ErrInvalid
	var refs []chain.BatchRef
	for _, header := range r.made.Batches[1:] {
		r.known.BeginCheck(header.ID())
		r.known.Verified(&chain.Batch{Header: header})
		refs = append(refs, header.Ref())
	}
	r.m.Add(refs)
	r.Drain()
	for i, want := range []chainstate.Stage{chainstate.Stored, chainstate.Invalid, chainstate.Missing} {
		if got := r.known.Batch(refs[i].ID).Stage; got != want {
			t.Errorf("batch %d is at stage %d, want %d", i+1, got, want)
		}
	}
	if r.Err() != nil || r.m.Adding() {
		t.Errorf("the node stops for %v, or is still adding", r.Err())
	}
}
