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
	Reserve(now chain.Time, orphan chain.Hash, payments []chain.Payment) (open int)
	Release(orphan chain.Hash) []chain.Payment
	ForgetEarly(now chain.Time)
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
	// reserved says that the pool may have payments that were read ahead of a hole.
	reserved bool
	// result is for the batch compared, and nil while the job runs.
	compared chain.BatchRef
	result   *reset.Comparison
}

// New returns an idle worker for a fork.
func New(cfg Config, fork chain.Fork) *Worker { return &Worker{cfg: cfg, fork: fork} }

// Open starts afresh on a later fork. What was read ahead of a hole is read again, or never fed.
func (w *Worker) Open(fork chain.Fork, now chain.Time) {
	if pool := w.cfg.Pool; w.reserved {
		w.cfg.Jobs.Run(jobs.Ledger, "forget reserved nonces", func() error { pool.ForgetEarly(now); return nil }, nil)
	}
	*w = Worker{cfg: w.cfg, fork: fork}
}

// Feed gives the pool the payments of some orphans. Those with no body are read from the store, unless they were reserved.
func (w *Worker) Feed(now chain.Time, batches []chain.Batch) {
	cfg := w.cfg
	w.read(func() (owed int, err error) {
		count := 0
		for i := range batches {
			count += min(int(batches[i].Header.Count), cfg.MaxBatch)
		}
		payments := make([]chain.Payment, 0, count)
		for i := range batches {
			if kept := cfg.Pool.Release(batches[i].Header.ID()); kept != nil {
				payments = append(payments, kept...)
			} else if payments, err = cfg.appendPayments(payments, &batches[i]); err != nil {
				return 0, err
			}
		}
		return cfg.Pool.Reinclude(now, payments), nil
	})
}

// Reserve has the pool keep the nonces of some orphans' payments from rivals, until they are fed.
func (w *Worker) Reserve(now chain.Time, batches []chain.Batch) {
	cfg := w.cfg
	w.reserved = true
	w.read(func() (owed int, err error) {
		var payments []chain.Payment
		for i := range batches {
			if payments, err = cfg.appendPayments(payments[:0], &batches[i]); err != nil {
				return 0, err
			}
			owed += cfg.Pool.Reserve(now, batches[i].Header.ID(), payments)
		}
		return owed, nil
	})
}

func (w *Worker) read(job func() (owed int, err error)) {
	fork, owed := w.fork, 0
	w.feeding, w.compared, w.result = true, chain.BatchRef{}, nil
	w.cfg.Jobs.Run(jobs.Ledger, "read orphaned batches", func() (err error) {
		owed, err = job()
		return err
	}, func() {
		if w.fork == fork {
			w.feeding = false
			w.cfg.Fed(owed)
		}
	})
}

func (cfg Config) appendPayments(payments []chain.Payment, whole *chain.Batch) (_ []chain.Payment, err error) {
	if whole.Body == nil {
		if whole, err = cfg.Read(whole.Header.ID()); errors.Is(err, store.ErrNotFound) {
			return payments, nil
		} else if err != nil {
			return nil, err
		}
	}
	if _, amends := whole.LedgerChange(); amends {
		return payments, nil // the new fork makes that change by itself
	}
	for i := range whole.Len() {
		payments = append(payments, whole.Payment(i))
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
