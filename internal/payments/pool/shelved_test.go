package pool

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

func (r *rig) isWronging(payment chain.Payment) bool {
	wrongs, _ := r.CompareWithOwed(&chain.Batch{Body: chain.AppendEntry(nil, &payment, chain.Paid)})
	return wrongs
}

func TestTheNewestOrphansAreShelvedAndKeepTheirNonces(t *testing.T) {
	r, newest := newRig(t, roomy), orphanOf(run(2, 1, 3)...)
	r.Pool.Reinclude(0, orphanOf(run(1, 1, 3)...), newest)
	if gone, kept := r.Shelve(0, 5); !slices.Equal(gone, []chain.Hash{newest.ID}) || kept != 3 || r.OwedBlocked() != 3 {
		t.Errorf("%d orphans went, and %d payments are kept", len(gone), kept)
	}
	if !r.isWronging(rival(pay(2, 2))) || r.isWronging(pay(2, 2)) || r.isWronging(pay(2, 0)) {
		t.Error("it does not tell a rival from a shelved payment, or from the one that fills the gap")
	}
	later := chain.Time(0).Add(2 * chain.MaxExpiry)
	if r.Prune(later, later); r.owed.shelved.bySlot != nil {
		t.Error("their hashes outlast them")
	}
}

// The limit is lowered to two, since the true one takes millions of payments.
func TestOpenNoncesAreGuardedOnlyUpToALimit(t *testing.T) {
	r := newRig(t, roomy)
	r.owed.shelved.add(orphanOf(run(1, 1, 3)...), 0, 2)
	var wrong error
	if r.isWronging(rival(pay(1, 2))) && !r.isWronging(rival(pay(1, 3))) {
		wrong = errors.New("a rival may take the nonce of a payment past the limit")
	}
	openbug.Expect(t, wrong)
}
