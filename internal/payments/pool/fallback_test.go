package pool

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

func orphanOf(payments ...chain.Payment) Orphan {
	lot := ledger.NewLot(chain.Hash{}, slices.Clone(payments), nil)
	return Orphan{ID: chain.Digest("orphan", lot.IDs), Lot: lot}
}

func (r *rig) Reinclude(now chain.Time, payments []chain.Payment) {
	r.Pool.Reinclude(now, orphanOf(payments...))
}

func TestOrphansAreNextOnlyWhileTheyNeedNoReordering(t *testing.T) {
	r := newRig(t, roomy)
	first, blocked, second, filler, last := orphanOf(pay(1, 0)), orphanOf(pay(2, 1)), orphanOf(pay(1, 1), pay(3, 5)), orphanOf(pay(2, 0)), orphanOf(pay(1, 2))
	r.Pool.Reinclude(0, first, blocked, second)
	r.Pool.Reinclude(0, filler, last)
	if next := r.NextOrphans(); len(next) != 2 || next[0].ID != first.ID || next[1].ID != second.ID {
		t.Errorf("%d orphans are next", len(next))
	}
	if lot, found := r.OwedOf(blocked.ID); !found || lot.Len() != 1 || r.Owed() != 5 || r.OwedBlocked() != 1 {
		t.Errorf("%d are owed and %d blocked; an orphan that is not next is found: %t", r.Owed(), r.OwedBlocked(), found)
	}
}

func TestOnlyPaymentsThatCanEnterCountAsOwed(t *testing.T) {
	r, brief := newRig(t, roomy), pay(5, 0)
	r.closed[key(2)], r.balances[key(3)], brief.Expires = true, 0, 5
	if open := r.Pool.Reinclude(0, orphanOf(pay(1, 0), pay(2, 0), pay(3, 0), pay(4, 1), brief)); open != 5 || r.Owed() != 3 {
		t.Errorf("%d are open, and %d owed", open, r.Owed())
	}
	late := chain.Time(0).Add(2 * expiredKept)
	if r.FollowHead(late, late); r.OwedClosed() != 1 {
		t.Errorf("%d are closed once one has expired", r.OwedClosed())
	}
}

func TestOnlyExactCopiesOfOwedPaymentsGoUnchecked(t *testing.T) {
	r := newRig(t, roomy)
	owed := run(1, 0, 4)
	r.Reinclude(0, owed)
	proposed := append(slices.Clone(owed), pay(2, 0))
	proposed[1].Signature[5]++
	batch := &chain.Batch{}
	for i := range proposed {
		batch.Body = chain.AppendEntry(batch.Body, &proposed[i], chain.Paid)
	}
	if checked := r.Checked(batch); !slices.Equal(checked, []bool{true, false, true, true, false}) {
		t.Errorf("it takes these as checked: %v", checked)
	}
}

func TestOwedPaymentsAreSelectedByNonceWhateverOrderTheyCameIn(t *testing.T) {
	want := run(1, 0, 3)
	for _, order := range [][]int{{0, 1, 2}, {1, 0, 2}, {0, 0, 1, 2}} {
		r := newRig(t, roomy)
		for _, i := range order {
			r.Reinclude(0, want[i:i+1])
		}
		got, _, _ := r.Select(0, 10, 0, usualRation, nil)
		two, _, _ := r.Select(0, 2, 0, usualRation, nil)
		if !slices.Equal(got, want) || r.Owed() != len(want) || len(two) != 2 {
			t.Errorf("from order %v it selects %d, and owes %d", order, len(got), r.Owed())
		}
	}
}

func TestOwedPaymentsWinTheirNoncesAndOthersFollowThem(t *testing.T) {
	r := newRig(t, roomy)
	r.Reinclude(0, run(1, 0, 2))
	offered := []chain.Payment{pay(1, 3), rival(pay(1, 1)), pay(2, 1), pay(1, 2)}
	owed, others, _ := r.Select(0, 10, 10, usualRation, []ledger.Lot{{Payments: offered}})
	expect(t, owed, run(1, 0, 2)...)
	expect(t, others, run(1, 2, 2)...)
}

func TestAnOwedPaymentMayComeFromAnAccountThatAnEarlierOneOpens(t *testing.T) {
	r := newRig(t, roomy)
	r.closed[key(2)] = true
	opening := pay(1, 0)
	opening.To = key(2)
	r.Reinclude(0, []chain.Payment{opening, pay(2, 0)})
	owed, _, _ := r.Select(0, 10, 0, usualRation, nil)
	expect(t, owed, opening, pay(2, 0))
}

func TestAnOwedPaymentMayFailOnlyAfterThoseThatPayItsSender(t *testing.T) {
	r, funding, spend, unrelated := newRig(t, roomy), pay(1, 0), pay(2, 0), pay(3, 0)
	funding.To, unrelated.To = key(2), key(4)
	r.Reinclude(0, []chain.Payment{unrelated, funding, spend})
	for name, c := range map[string]struct {
		proposed []chain.Payment
		want     bool
	}{"after": {[]chain.Payment{funding, spend}, false}, "before": {[]chain.Payment{spend, funding}, true}, "without": {[]chain.Payment{spend}, true}} {
		var batch chain.Batch
		for _, p := range c.proposed {
			batch.Body = chain.AppendEntry(batch.Body, &p, chain.ResultOf(p != spend))
		}
		if wrongs, _ := r.CompareWithOwed(&batch); wrongs != c.want {
			t.Errorf("%s its money: wrongs is %t", name, wrongs)
		}
	}
}

func TestABatchIsComparedWithWhatIsOwed(t *testing.T) {
	r := newRig(t, roomy)
	r.Reinclude(0, run(1, 0, 2))
	for name, c := range map[string]struct {
		proposed         chain.Payment
		respends, others bool
	}{"owed": {pay(1, 0), false, false}, "a rival": {rival(pay(1, 0)), true, true}, "another sender's": {pay(2, 0), false, true}} {
		respends, others := r.CompareWithOwed(&chain.Batch{Body: chain.AppendEntry(nil, &c.proposed, chain.Paid)})
		if respends != c.respends || others != c.others {
			t.Errorf("%s: respends %t, others %t", name, respends, others)
		}
	}
}

// A proposer answers a slow voter with a smaller batch, which must then cost that voter less.
func TestASmallBatchWithAFailureIsJudgedWithoutOrderingAllThatIsOwed(t *testing.T) {
	allocations := func(senders int) float64 {
		r, owed := newRig(t, roomy), make([]chain.Payment, senders)
		var batch chain.Batch
		for i := range owed {
			if owed[i] = pay(1+i, 0); i < 100 {
				batch.Body = chain.AppendEntry(batch.Body, &owed[i], chain.ResultOf(i%50 != 49))
			}
		}
		r.Reinclude(0, owed)
		return testing.AllocsPerRun(1, func() {
			if wrongs, others := r.CompareWithOwed(&batch); wrongs || others {
				t.Error("an honest batch is refused")
			}
		})
	}
	if few, many := allocations(100), allocations(100_000); many > 2*few {
		t.Errorf("it allocates %.0f times with 100,000 owed, and %.0f with 100", many, few)
	}
}
