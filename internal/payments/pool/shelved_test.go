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
func TestOneForksBlockedPaymentsTakeBoundedRoomAndNoneOfAnothers(t *testing.T) {
	const room, keys = 10, 100
	r := newRig(t, roomy)
	shelve := func(fork chain.Fork, sender int) {
		orphan := orphanOf(pay(sender, 1))
		orphan.Fork = fork
		r.Pool.Reinclude(0, orphan)
		if gone, _ := r.Shelve(0, 0); len(gone) != 1 {
			t.Fatalf("the orphan of sender %d would not be read again", sender)
		}
	}
	shelve(0, 1)
	r.owed.shelved.hashed[0] += mostHashed - room
	for sender := range keys {
		shelve(0, 1+sender) // the first is read again, which takes no room
	}
	if kept := len(r.owed.shelved.bySlot); kept != room || !r.isWronging(rival(pay(room, 1))) {
		t.Errorf("it keeps %d hashes, with room for the first %d", kept, room)
	}
	shelve(1, keys+1)
	if !r.isWronging(rival(pay(keys+1, 1))) {
		t.Error("the next fork's payment has no guard")
	}
}

// shelveUnhashed shelves an orphan once its fork has used up the room for hashes.
func (r *rig) shelveUnhashed(orphan Orphan) {
	if !r.owed.shelved.any() {
		r.Reinclude(0, run(1, 1, 1))
		r.Shelve(0, 0)
		r.owed.shelved.hashed[0] = mostHashed
	}
	r.Pool.Reinclude(0, orphan)
	r.Shelve(0, 0)
}

func TestABlockedPaymentPastTheLimitIsGuarded(t *testing.T) {
	r := newRig(t, roomy)
	r.closed[key(3)] = true
	orphan := orphanOf(pay(2, 1), pay(2, 3), pay(3, 0))
	r.shelveUnhashed(orphan)
	if !r.isWronging(rival(pay(2, 1))) || !r.isWronging(rival(pay(2, 3))) || !r.isWronging(rival(pay(3, 0))) {
		t.Error("a voter would let a rival in")
	}
	if r.isWronging(pay(2, 0)) || r.isWronging(pay(2, 4)) || r.isWronging(pay(4, 1)) {
		t.Error("the gap can't be closed, or other payments are kept out")
	}
	r.Pool.Reinclude(0, orphanOf(run(1, 1, 1)...))
	if !r.isWronging(rival(pay(2, 1))) {
		t.Error("the guard ends before its orphan is read again")
	}
	r.Pool.Reinclude(0, orphan)
	if r.isWronging(pay(2, 2)) || !r.isWronging(rival(pay(2, 3))) {
		t.Error("once it is read again, its second gap can't be closed, or it has no guard")
	}
}

func TestKeysWithNoAccountTakeNoRoomFromAccounts(t *testing.T) {
	r := newRig(t, roomy)
	r.closed[key(3)] = true
	r.shelveUnhashed(orphanOf(pay(4, 1)))
	r.owed.shelved.fresh.senders.unopened[0] = mostUnopened
	r.shelveUnhashed(orphanOf(pay(3, 0), pay(2, 1)))
	if noted := len(r.owed.shelved.fresh.senders.byKey); noted != 2 || !r.isWronging(rival(pay(2, 1))) {
		t.Errorf("it has notes of %d senders", noted)
	}
}

func TestOpenAKeyWithNoAccountPastBothLimitsHasNoGuard(t *testing.T) {
	r := newRig(t, roomy)
	r.closed[key(3)] = true
	r.shelveUnhashed(orphanOf(pay(4, 1)))
	r.owed.shelved.fresh.senders.unopened[0] = mostUnopened
	r.shelveUnhashed(orphanOf(pay(3, 0)))
	var wrong error
	if !r.isWronging(rival(pay(3, 0))) {
		wrong = errors.New("a voter would let its rival in")
	}
	openbug.Expect(t, wrong)
}

func TestManyBlockedPaymentsAreNotLinedUpForEveryBlock(t *testing.T) {
	const count, blocks = 1 << 17, 20
	r, linings := newRig(t, roomy), 0
	r.Reinclude(0, run(1, 1, count))
	block := func(second int) {
		line, now := r.owed.line, chain.Time(1000*second)
		r.Prune(now, now)
		if r.owed.line != line {
			linings++
		}
	}
	for second := range blocks {
		block(second)
	}
	if linings > 0 || !r.isWronging(rival(pay(1, 1))) {
		t.Errorf("they were lined up %d times in %d blocks, or have no guard", linings, blocks)
	}
	r.commit(run(1, 0, 1))
	for second := range 6 {
		block(blocks + second)
	}
	if r.Owed() != count {
		t.Errorf("%d are ready 6 s after the gap was closed", r.Owed())
	}
}
