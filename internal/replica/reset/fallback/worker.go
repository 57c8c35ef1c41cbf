package fallback

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/jobs"
)

// Pool is the part of pool.Pool that holds owed payments.
type Pool interface {
	Reinclude(now chain.Time, orphans ...pool.Orphan) (open int)
	Shelve(now chain.Time, most int) (orphans []chain.Hash, kept int)
	Reserve(now chain.Time, orphan chain.Hash, payments []chain.Payment, failed pool.Failures) (open int)
	Release(orphan chain.Hash) ([]chain.Payment, pool.Failures)
	ForgetEarly(now chain.Time)
	CompareWithOwed(*chain.Batch) (wrongs, others bool)
	AnyHadPaid([]chain.Payment) bool
}

// WorkerConfig is all that a Worker may touch.
type WorkerConfig struct {
	ChainID chain.Hash
	Jobs    *jobs.Runner
	Pool    Pool
	// Read returns a stored batch, off the loop.
	Read func(id chain.Hash) (*chain.Batch, error)
	// Yielded is the store's.
	Yielded func(chain.BatchRef) []chain.Payment
	// ForkOf, Fed and Shelved are the Machine's.
	ForkOf  func(orphan chain.Hash) chain.Fork
	Fed     func(open int)
	Shelved func(orphans []chain.Hash, kept int)
}

// A Worker runs the jobs on the pool. It has one feed and one comparison under way at most.
type Worker struct {
	cfg  WorkerConfig
	fork chain.Fork
	// readings counts those that have begun, and ended those that are over.
	readings, ended int
	// reserved says that the pool may have payments that were read ahead of a hole.
	reserved bool
	// result is for the batch compared, and nil while the job runs.
	compared chain.BatchRef
	result   *Comparison
	// newest spares its comparison a read from the disk.
	newest *chain.Batch
}

// NewWorker returns an idle worker for a fork.
func NewWorker(cfg WorkerConfig, fork chain.Fork) *Worker { return &Worker{cfg: cfg, fork: fork} }

// Open starts afresh on a later fork. What was read ahead of a hole is read again, or never fed.
func (w *Worker) Open(fork chain.Fork, now chain.Time) {
	if cfg := w.cfg; w.reserved {
		w.cfg.Jobs.Run(jobs.Ledger, "forget reserved nonces", func() error { cfg.Pool.ForgetEarly(now); return nil }, nil)
	}
	*w = Worker{cfg: w.cfg, fork: fork}
}

// Feed gives the pool the payments of some orphans. Those with no body are read from the store, unless they were reserved.
func (w *Worker) Feed(now chain.Time, batches []chain.Batch) {
	cfg := w.cfg
	orphans := make([]pool.Orphan, len(batches))
	for i := range batches {
		id := batches[i].Header.ID()
		orphans[i] = pool.Orphan{ID: id, Fork: cfg.ForkOf(id), Seq: batches[i].Header.Seq}
	}
	w.read(func() (open int, err error) {
		for i := range batches {
			if kept, failed := cfg.Pool.Release(orphans[i].ID); kept != nil {
				orphans[i].Lot, orphans[i].Failed = ledger.NewLot(cfg.ChainID, kept, nil), failed
				continue
			}
			whole, err := cfg.withBody(&batches[i])
			if err != nil {
				return 0, err
			}
			orphans[i].Lot, _, err = ledger.Signed(cfg.ChainID, whole)
			if err != nil {
				return 0, err
			}
			orphans[i].Failed = failuresOf(whole)
		}
		return cfg.Pool.Reinclude(now, orphans...), nil
	})
}

// Reserve has the pool keep the nonces of some orphans' payments from rivals, until they are fed.
func (w *Worker) Reserve(now chain.Time, batches []chain.Batch) {
	cfg := w.cfg
	w.reserved = true
	w.read(func() (open int, err error) {
		for i := range batches {
			whole, err := cfg.withBody(&batches[i])
			if err != nil {
				return 0, err
			}
			signed, _, err := ledger.Signed(cfg.ChainID, whole)
			if err != nil {
				return 0, err
			}
			open += cfg.Pool.Reserve(now, batches[i].Header.ID(), signed.Payments, failuresOf(whole))
		}
		return open, nil
	})
}

// Shelve has the pool let go of the blocked payments that it has no room for.
func (w *Worker) Shelve(now chain.Time) {
	cfg, fork, kept := w.cfg, w.fork, 0
	var orphans []chain.Hash
	cfg.Jobs.Run(jobs.Ledger, "shelve blocked payments", func() error {
		orphans, kept = cfg.Pool.Shelve(now, mostBlocked)
		return nil
	}, func() {
		if w.fork == fork {
			cfg.Shelved(orphans, kept)
		}
	})
}

func (w *Worker) read(job func() (open int, err error)) {
	fork, open := w.fork, 0
	w.readings++
	if w.result != nil && *w.result != allOwed {
		w.compared, w.result = chain.BatchRef{}, nil
	}
	lane := jobs.Parallel // so that the next batch is executed meanwhile
	if w.reserved {
		lane = jobs.Ledger // so that no batch is built while payments are neither reserved nor owed
	}
	w.cfg.Jobs.Run(lane, "read orphaned batches", func() (err error) {
		open, err = job()
		return err
	}, func() {
		if w.fork == fork {
			w.ended++
			w.cfg.Fed(open)
		}
	})
}

// withBody returns an empty batch for one that has no payments to give.
func (cfg WorkerConfig) withBody(whole *chain.Batch) (_ *chain.Batch, err error) {
	if whole.Body == nil {
		if whole, err = cfg.Read(whole.Header.ID()); errors.Is(err, store.ErrNotFound) {
			return &chain.Batch{}, nil
		} else if err != nil {
			return nil, err
		}
	}
	if whole.ByAnchor() {
		return &chain.Batch{}, nil // the new fork makes that again by itself
	}
	return whole, nil
}

func failuresOf(whole *chain.Batch) pool.Failures {
	failed := pool.Failures{}
	for i := range whole.Len() {
		if !whole.Paid(i) {
			failed[whole.Payment(i).Signature] = true
		}
	}
	return failed
}

// allOwed is the one comparison that further orphans can't change.
var allOwed Comparison

// Stored takes a batch that may soon be compared, or nil.
func (w *Worker) Stored(whole *chain.Batch) { w.newest = whole }

// Compare returns how a stored batch stands to the owed payments, or false if it must be asked again.
// level says that the pool has been pruned of all that the head settles, and of nothing else.
func (w *Worker) Compare(ref chain.BatchRef, level bool) (Comparison, bool) {
	if w.compared == ref && w.result != nil {
		return *w.result, true
	}
	if w.compared != ref && level && (w.readings == w.ended || w.newest != nil) {
		w.startComparing(ref)
	}
	return Comparison{}, false
}

func (w *Worker) startComparing(ref chain.BatchRef) {
	cfg, whole, ended := w.cfg, w.newest, w.ended
	w.compared, w.result, w.newest = ref, nil, nil
	var result Comparison
	cfg.Jobs.Run(jobs.Ledger, "compare a batch with the fallback's payments", func() (err error) {
		if whole == nil || whole.Header.Ref() != ref {
			whole, err = cfg.Read(ref.ID)
		}
		if err == nil && !whole.ByAnchor() { // movements and changes of the rules go ahead of owed payments
			result.Wrongs, result.Others = cfg.Pool.CompareWithOwed(whole)
			result.Wrongs = result.Wrongs || cfg.Pool.AnyHadPaid(cfg.Yielded(ref))
		} else if errors.Is(err, store.ErrNotFound) {
			return nil
		}
		return err
	}, func() {
		switch {
		case w.compared != ref:
		case w.readings == ended || result == allOwed:
			w.result = &result
		default:
			w.compared = chain.BatchRef{}
		}
	})
}
