package checker

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/jobs"
)

// long repeats a batch's payments until they fill some slices, and has another's last.
func long(start, end *chain.Batch, slicesFilled int) *chain.Batch {
	body := append(bytes.Repeat(start.Body, slicesFilled*sliceSignatures/perBatch-1), end.Body...)
	return chain.NewBatch(chain.Hash{}, start.Header.ParentRef(), 0, body, chain.Hash{})
}

func TestEachOrphanHasItsOwnOutcomeWhateverItsSize(t *testing.T) {
	r := newRig()
	good, forged := r.batch(1, noForgery), r.batch(2, 3)
	byAnchor := chain.NewBatch(chain.Hash{}, chain.BatchRef{}, 0, (&chain.LedgerChange{Number: 1}).Body(), chain.Hash{})
	batches := []*chain.Batch{byAnchor, r.batch(4, 0), good, forged, spoiled(r.batch(3, noForgery)), long(good, good, 3), long(good, forged, 3), long(forged, good, 3), spoiled(long(good, good, 2))}
	outcomes := make([][]error, len(batches))
	for i, whole := range batches {
		r.CheckOrphan(chain.Key{byte(i / 5)}, whole, func(_ *ledger.Orphan, err error) { outcomes[i] = append(outcomes[i], err) })
	}
	r.finish()
	for i, want := range []error{nil, ledger.ErrForged, nil, ledger.ErrForged, chain.ErrWrongBody, nil, ledger.ErrForged, ledger.ErrForged, chain.ErrWrongBody} {
		if len(outcomes[i]) != 1 || !errors.Is(outcomes[i][0], want) {
			t.Errorf("orphan %d gave %v, want %v", i, outcomes[i], want)
		}
	}
	if len(r.senders)+len(r.inLine) > 0 {
		t.Errorf("it still has %d senders and %d lines", len(r.senders), len(r.inLine))
	}
}

func TestAHoldersLargeOrphansDelayNoOtherHolders(t *testing.T) {
	r := newRig()
	for seq := range 3 {
		part := r.batch(seq, noForgery)
		r.CheckOrphan(chain.Key{1}, long(part, part, 8), func(*ledger.Orphan, error) {})
	}
	for r.Step(); r.verified == 0; r.Step() {
		r.queue.Next()
	}
	before, passed := r.verified, false
	r.CheckOrphan(chain.Key{2}, r.batch(9, noForgery), func(read *ledger.Orphan, err error) { passed = err == nil && read.Seq == 10 })
	for r.Step(); !passed; r.Step() {
		r.queue.Next()
	}
	if ahead := r.verified - before; ahead > (rigCores+1)*sliceSignatures+perBatch {
		t.Errorf("%d signatures were checked before the honest holder's few", ahead)
	}
}

func TestOrphansShareTheCoresWithTheLedgerOnlyIfTheyPress(t *testing.T) {
	for presses, beside := range map[bool]int{false: 0, true: rigCores / 2} {
		r := newRig()
		r.presses = presses
		part := r.batch(1, noForgery)
		r.CheckOrphan(chain.Key{1}, long(part, part, 8), func(*ledger.Orphan, error) {})
		r.Step()
		r.queue.Next()
		r.queue.Run(jobs.Ledger, "build", func() error { return nil }, nil)
		r.Step()
		running := []int{r.queue.Len() - 1}
		r.queue.Next()
		r.Step()
		if running = append(running, r.queue.Len()); !slices.Equal(running, []int{beside, rigCores}) {
			t.Errorf("pressing: %t; beside a build and after it, it had %v slices under way", presses, running)
		}
	}
}
