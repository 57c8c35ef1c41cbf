// Package fallback runs the jobs behind the reset machine's fallback. It reads orphaned
// batches into the pool, and sets proposed batches against what is still owed there.
package fallback

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/reset"
)

// Pool is the part of pool.Pool that holds owed payments.
type Pool interface {
	Reinclude(now chain.Time, payments []chain.Payment) (taken int)
	CompareWithOwed(*chain.Batch) (wrongs, others bool)
}

// Config is all that a Worker may touch.
type Config struct {
	MaxBatch int
	Jobs     *jobs.Runner
	Pool     Pool
	// Read returns a stored batch, off the loop.
	Read func(id chain.Hash) (*chain.Batch, error)
	// Fed says how many of the payments that were read are still owed.
	Fed func(owed int)
}

// A Worker has one feed and one comparison under way at most.
type Worker struct {
	cfg     Config
	fork    chain.Fork
	feeding bool
	// result is for the batch compared, and nil while the job runs.
	compared chain.BatchRef
	result   *reset.Comparison
}

// New returns an idle worker for a fork.
func New(cfg Config, fork chain.Fork) *Worker { return &Worker{cfg: cfg, fork: fork} }

// Open starts afresh on a later fork.
func (w *Worker) Open(fork chain.Fork) { *w = Worker{cfg: w.cfg, fork: fork} }

// Feed gives the pool the payments of some orphans. Those with no body are read from the store.
func (w *Worker) Feed(now chain.Time, batches []chain.Batch) {
	cfg, fork, owed := w.cfg, w.fork, 0
	w.feeding, w.compared, w.result = true, chain.BatchRef{}, nil
	cfg.Jobs.Run(jobs.Ledger, "read orphaned batches", func() error {
		payments, err := cfg.paymentsOf(batches)
		if err == nil {
			owed = cfg.Pool.Reinclude(now, payments)
		}
		return err
	}, func() {
		if w.fork == fork {
			w.feeding = false
			cfg.Fed(owed)
		}
	})
}

func (cfg Config) paymentsOf(batches []chain.Batch) ([]chain.Payment, error) {
	count := 0
	for i := range batches {
		count += min(int(batches[i].Header.Count), cfg.MaxBatch)
	}
	payments := make([]chain.Payment, 0, count)
	for _, whole := range batches {
		if whole.Body == nil {
			read, err := cfg.Read(whole.Header.ID())
			if errors.Is(err, store.ErrNotFound) {
				continue
			} else if err != nil {
				return nil, err
			}
			whole = *read
		}
		for i := range whole.Len() {
			payments = append(payments, whole.Payment(i))
		}
	}
	return payments, nil
}

// Compare returns how a stored batch stands to the owed payments, or false if it must be asked again.
// level says that the pool has been pruned of all that the head settles, and of nothing else.
func (w *Worker) Compare(ref chain.BatchRef, level bool) (reset.Comparison, bool) {
	if w.compared == ref && w.result != nil {
		return *w.result, true
	}
	if w.compared != ref && !w.feeding && level {
		w.startComparing(ref)
	}
	return reset.Comparison{}, false
}

func (w *Worker) startComparing(ref chain.BatchRef) {
	w.compared, w.result = ref, nil
	cfg := w.cfg
	var result reset.Comparison
	cfg.Jobs.Run(jobs.Ledger, "compare a batch with the fallback's payments", func() error {
		whole, err := cfg.Read(ref.ID)
		if err == nil {
			result.Wrongs, result.Others = cfg.Pool.CompareWithOwed(whole)
		} else if errors.Is(err, store.ErrNotFound) {
			return nil
		}
		return err
	}, func() {
		if w.compared == ref {
			w.result = &result
		}
	})
}
