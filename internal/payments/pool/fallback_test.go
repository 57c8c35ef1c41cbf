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
