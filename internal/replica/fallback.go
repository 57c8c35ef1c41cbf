package replica

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/reset"
)

// A comparison sets one proposed batch against the fallback's payments in the pool.
type comparison struct {
	batch chain.BatchRef
	// result is nil while the job runs.
	result *reset.Comparison
}

// ledgerAtTip reports that the pool has been pruned of all that the head settles, and of nothing else.
func (r *Replica) ledgerAtTip() bool {
	return r.chain.Published() == r.chain.Head() && r.ledger.RestsAt(r.chain.Head().Tip)
}

func (r *Replica) feedFallback(batches []chain.Batch) {
	fork, now, owed := r.fork, r.now, 0
	r.orphans.feeding, r.orphans.compared = true, comparison{}
	r.jobs.Run(Ledger, "read orphaned batches", func() error {
		count := 0
		for i := range batches {
			count += min(int(batches[i].Header.Count), r.cfg.Genesis.MaxBatch)
		}
		payments := make([]chain.Payment, 0, count)
		for _, whole := range batches {
			if whole.Body == nil {
				read, err := r.cfg.Store.Batch(whole.Header.ID())
				if errors.Is(err, store.ErrNotFound) {
					continue
				} else if err != nil {
					return err
				}
				whole = *read
			}
			for i := range whole.Len() {
				payments = append(payments, whole.Payment(i))
			}
		}
		owed = r.cfg.Pool.Reinclude(now, payments)
		return nil
	}, func() {
		if r.fork == fork {
			r.orphans.feeding = false
			r.orphans.Fed(owed)
		}
	})
}

func (r *Replica) compareWithFallback(ref chain.BatchRef) (reset.Comparison, bool) {
	o := &r.orphans
	if o.compared.batch == ref && o.compared.result != nil {
		return *o.compared.result, true
	}
	if o.compared.batch != ref && !o.feeding && r.ledgerAtTip() {
		o.compared = comparison{batch: ref}
		var result reset.Comparison
		r.jobs.Run(Ledger, "compare a batch with the fallback's payments", func() error {
			whole, err := r.cfg.Store.Batch(ref.ID)
			if err == nil {
				result.Respends, result.Others = r.cfg.Pool.CompareWithOwed(whole)
			} else if errors.Is(err, store.ErrNotFound) {
				return nil
			}
			return err
		}, func() {
			if o.compared.batch == ref {
				o.compared.result = &result
			}
		})
	}
	return reset.Comparison{}, false
}
