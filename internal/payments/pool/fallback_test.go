package pool

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

// refusesAll finds every signature bad, and so shows which are checked.
type refusesAll struct{ chain.Verifier }

func (refusesAll) Forged(claims []chain.Claim) (all []int) {
	for i := range claims {
		all = append(all, i)
	}
	return all
}

func TestOnlyExactCopiesOfOwedPaymentsGoUnchecked(t *testing.T) {
	r := newRig(t, roomy)
	r.Pool.verifier = refusesAll{}
	owed := run(1, 0, 4)
	r.Reinclude(0, owed)
	proposed := append(slices.Clone(owed), pay(2, 0))
	proposed[1].Signature[5]++
	batch := &chain.Batch{}
	for i := range proposed {
		batch.Body = chain.AppendEntry(batch.Body, &proposed[i], true)
	}
	if checked := r.VerifierFor(batch, refusesAll{}).Forged(batch.Claims(chain.Hash{})); !slices.Equal(checked, []int{1, 4}) {
		t.Errorf("it checks payments %v", checked)
	}
}

func TestOwedPaymentsAreSelectedByNonceWhateverOrderTheyCameIn(t *testing.T) {
	want := run(1, 0, 3)
	for _, order := range [][]int{{0, 1, 2}, {1, 0, 2}, {0, 0, 1, 2}} {
		r := newRig(t, roomy)
		for _, i := range order {
			r.Reinclude(0, want[i:i+1])
		}
		if got := r.SelectOwed(0, 10); !slices.Equal(got, want) || r.Owed() != len(want) || len(r.SelectOwed(0, 2)) != 2 {
			t.Errorf("from order %v it selects %d, and owes %d", order, len(got), r.Owed())
		}
	}
}
