package fallback

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
)

// A workerRig's store has only the batch stored, and its pool finds that every batch respends.
type workerRig struct {
	*Worker
	queue  *jobstest.Queue
	nonces []uint64
	fed    []int
	early  map[chain.Hash][]chain.Payment
}

var stored = batchOf(2)

func batchOf(nonce uint64) chain.Batch {
	return chain.Batch{Header: chain.BatchHeader{Seq: nonce, Count: 1}, Body: chain.AppendEntry(nil, &chain.Payment{Nonce: nonce}, chain.Paid)}
}

func (r *workerRig) CompareWithOwed(*chain.Batch) (respends, others bool) { return true, false }

func (r *workerRig) AnyHadPaid([]chain.Payment) bool { return false }

func (r *workerRig) Reinclude(_ chain.Time, orphans ...pool.Orphan) (taken int) {
	for _, orphan := range orphans {
		for _, p := range orphan.Payments {
			r.nonces, taken = append(r.nonces, p.Nonce), taken+1
		}
	}
	return taken
}

func (r *workerRig) Shelve(chain.Time, int) ([]chain.Hash, int) { return nil, 0 }

func (r *workerRig) Reserve(_ chain.Time, orphan chain.Hash, payments []chain.Payment, _ pool.Failures) int {
	r.early[orphan] = slices.Clone(payments)
	return len(payments)
}

func (r *workerRig) Release(orphan chain.Hash) ([]chain.Payment, pool.Failures) {
	return r.early[orphan], nil
}

func (r *workerRig) ForgetEarly(chain.Time) { clear(r.early) }

func newWorkerRig() *workerRig {
	r := &workerRig{queue: jobstest.New(), early: map[chain.Hash][]chain.Payment{}}
	r.Worker = NewWorker(WorkerConfig{
		Yielded: func(chain.BatchRef) []chain.Payment { return nil },
		ForkOf:  func(chain.Hash) chain.Fork { return 0 },
		Jobs:    r.queue.Runner, Pool: r, Fed: func(owed int) { r.fed = append(r.fed, owed) },
		Read: func(id chain.Hash) (*chain.Batch, error) {
			if id != stored.Header.ID() {
				return nil, store.ErrNotFound
			}
			return &stored, nil
		},
	}, 1)
	return r
}

func TestOrphansAreFedInOrderAndReportedOnlyToTheirFork(t *testing.T) {
	r := newWorkerRig()
	r.Feed(0, []chain.Batch{batchOf(0), {Header: batchOf(1).Header}, {Header: stored.Header}})
	r.queue.Drain()
	r.Feed(0, []chain.Batch{batchOf(3)})
	r.Open(2, 0)
	r.queue.Drain()
	if !slices.Equal(r.nonces, []uint64{0, 2, 3}) || !slices.Equal(r.fed, []int{2}) || r.queue.Err() != nil {
		t.Errorf("the pool got %v, and the machine %v; error %v", r.nonces, r.fed, r.queue.Err())
	}
}

func TestABatchIsComparedOnlyWithAPoolAtRest(t *testing.T) {
	r := newWorkerRig()
	settles := func(level bool) bool {
		r.Compare(stored.Header.Ref(), level)
		r.queue.Drain()
		result, known := r.Compare(stored.Header.Ref(), false)
		return known && result.Wrongs
	}
	if settles(false) || !settles(true) {
		t.Error("it does not wait for the ledger, or does not end")
	}
	r.Feed(0, nil)
	if settles(true) || !settles(true) {
		t.Error("it does not compare again after a feed")
	}
}

func TestAReservedOrphanIsFedWithoutItsBodyUnlessAResetHasCome(t *testing.T) {
	r := newWorkerRig()
	r.Worker.Reserve(0, []chain.Batch{batchOf(5), batchOf(6)})
	r.Feed(0, []chain.Batch{{Header: batchOf(5).Header}})
	r.Open(2, 0)
	r.Feed(0, []chain.Batch{{Header: batchOf(6).Header}})
	if r.queue.Drain(); !slices.Equal(r.nonces, []uint64{5}) {
		t.Errorf("the pool got %v", r.nonces)
	}
}

func TestAChangeOfRulesPassesOwedPayments(t *testing.T) {
	r := newWorkerRig()
	change := &chain.Batch{Header: chain.BatchHeader{Seq: 3, Count: 1}, Body: chain.LedgerChange{Number: 1}.Body()}
	r.Stored(change)
	r.Compare(change.Header.Ref(), true)
	r.queue.Drain()
	if result, known := r.Compare(change.Header.Ref(), true); !known || result != allOwed {
		t.Errorf("the comparison is %+v, and known: %t", result, known)
	}
}
