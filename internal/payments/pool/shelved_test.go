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

// Anyone can sign payments from keys with no account, and a hostile old set can certify any number of those.
func TestOpenHashesOfBlockedPaymentsGrowWithoutLimit(t *testing.T) {
	const keys = 2000
	r := newRig(t, roomy)
	for sender := 1; sender <= keys; sender++ {
		r.closed[key(sender)] = true
		r.Reinclude(0, run(sender, 0, 1))
		r.Shelve(0, 0)
	}
	var wrong error
	if len(r.owed.shelved.bySlot) == keys {
		wrong = errors.New("it keeps a hash of every payment that it was told to let go")
	}
	openbug.Expect(t, wrong)
}
