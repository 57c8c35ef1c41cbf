package checker

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/keys"
)

const (
	lot       = 2
	perBatch  = 5
	noForgery = -1
	rigCores  = 2
)

type rig struct {
	*Checker
	chain.Verifier
	dir                     *disk.Memory
	queue                   *jobstest.Queue
	known                   *chainstate.State
	isOld, wanted, expected bool
	presses                 bool
	hasty                   bool
	stored                  map[chain.Hash]*chain.Batch
	verified, refetched     int
}

func (r *rig) Forged(claims []chain.Claim) []int {
	r.verified += len(claims)
	return keys.Verifier{}.Forged(claims)
}

func newRig() *rig { return newRigOn(disk.NewMemory()) }

func newRigOn(dir *disk.Memory) *rig {
	r := &rig{dir: dir, queue: jobstest.New(), known: chainstate.New(), wanted: true, stored: map[chain.Hash]*chain.Batch{}}
	r.Checker = New(Config{
		Dir: dir, Lot: lot, Cores: rigCores, Verifier: r, Jobs: r.queue.Runner, Chain: r.known, Log: slog.New(slog.DiscardHandler),
		Old:          func(chain.BatchRef) bool { return r.isOld },
		Wanted:       func(chain.BatchRef) bool { return r.wanted },
		Expected:     func(chain.BatchRef) bool { return r.expected },
		OrphansPress: func() bool { return r.presses },
		Refetch:      func(chain.BatchRef) { r.refetched++ },
		Invalid:      func(ref chain.BatchRef, _ error) { r.known.Refuse(ref.ID) },
		Hastens:      func(chain.BatchRef) bool { return r.hasty },
		Read:         func(id chain.Hash) (*chain.Batch, error) { return r.stored[id], nil },
	})
	return r
}

func (r *rig) batch(seq, forgedAt int) *chain.Batch {
	var body []byte
	for i := range perBatch {
		payment := chain.Payment{Nonce: uint64(seq)}
		payment.Sign(chain.Hash{}, keys.TestWallet("checker", i))
		if i == forgedAt {
			payment.Amount++
		}
		body = chain.AppendEntry(body, &payment, chain.Paid)
	}
	whole := chain.NewBatch(chain.Hash{}, chain.BatchRef{Seq: uint64(seq)}, 0, body, chain.Hash{})
	r.known.Note(whole.Header)
	r.stored[whole.Header.ID()] = whole
	return whole
}

func spoiled(whole *chain.Batch) *chain.Batch {
	wrong := &chain.Batch{Header: whole.Header, Body: slices.Clone(whole.Body)}
	wrong.Body[0]++
	return wrong
}

func (r *rig) give(whole *chain.Batch) {
	r.Check(whole.Header.Ref(), func() ([]byte, error) { return whole.Body, nil })
}

func (r *rig) finish() {
	for r.Step(); r.queue.Len() > 0; r.Step() {
		r.queue.Next()
	}
}

func (r *rig) stage(whole *chain.Batch) chainstate.Stage {
	return r.known.Batch(whole.Header.ID()).Stage
}

func TestEachBatchHasItsOwnOutcomeWhetherFreshOrOld(t *testing.T) {
	for _, old := range []bool{false, true} {
		r := newRig()
		r.isOld = old
		batches := []*chain.Batch{r.batch(0, noForgery), r.batch(1, noForgery), r.batch(2, 0), spoiled(r.batch(3, noForgery)), r.batch(4, perBatch-1), r.batch(5, noForgery)}
		for _, whole := range batches {
			r.give(whole)
		}
		if old && r.queue.Len() != mostOldJobs {
			t.Errorf("%d jobs check old batches at once", r.queue.Len())
		}
		r.finish()
		for i, want := range []chainstate.Stage{chainstate.Checked, chainstate.Checked, chainstate.Invalid, chainstate.Missing, chainstate.Invalid, chainstate.Checked} {
			if got := r.stage(batches[i]); got != want {
				t.Errorf("old=%t: batch %d is at stage %d, want %d", old, i, got, want)
			}
		}
		if r.refetched != 1 || r.CatchingUp() {
			t.Errorf("old=%t: it asked again %d times, or is still at work", old, r.refetched)
		}
	}
}

func TestALongCheckRunsOnlyWhileItIsWanted(t *testing.T) {
	r := newRig()
	whole := r.batch(0, noForgery)
	r.give(whole)
	r.queue.Drain()
	r.Step()
	r.wanted, r.expected = false, true
	r.finish()
	if left, _ := r.SignaturesLeft(whole.Header.Ref()); r.verified != lot || left != perBatch-lot || r.stage(whole) != chainstate.Checking {
		t.Fatalf("%d signatures were checked, and %d are left", r.verified, left)
	}
	r.expected = false
	r.finish()
	if r.verified != lot || r.stage(whole) != chainstate.Missing {
		t.Errorf("%d signatures were checked, and the batch is at stage %d", r.verified, r.stage(whole))
	}
}

func TestAWrongBodyDoesNotKeepOutTheTrueOnesBehindIt(t *testing.T) {
	r := newRig()
	whole := r.batch(0, noForgery)
	copies := []*chain.Batch{spoiled(whole), whole, whole}
	for _, sent := range copies {
		r.give(sent)
	}
	r.finish()
	if r.stage(whole) != chainstate.Checked || r.refetched > 0 || r.verified != perBatch {
		t.Errorf("stage %d, after %d more requests and %d signatures", r.stage(whole), r.refetched, r.verified)
	}

	var outcomes []error
	for _, sent := range copies {
		r.CheckOrphan(chain.Key{1}, sent, func(_ *ledger.Orphan, err error) { outcomes = append(outcomes, err) })
	}
	r.finish()
	if len(outcomes) != 2 || !errors.Is(outcomes[0], chain.ErrWrongBody) || outcomes[1] != nil {
		t.Errorf("as orphans they gave %v", outcomes)
	}
}
