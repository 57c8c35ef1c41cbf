package pool

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

func TestPaymentsInRunsReserveTheNewFee(t *testing.T) {
	r := newRig(t, roomy)
	r.hand(0, run(1, 0, 3)...)
	r.cut(0, roomy)
	spent := r.senderOf(key(1)).spent
	r.headRules.Fee += 10
	r.Prune(1000, 1000)
	if got := r.senderOf(key(1)).spent; got != spent+30 {
		t.Errorf("three payments reserve %d, and reserved %d before their fee rose by 10", got, spent)
	}
}

func TestALowerFeeEndsTheWaitOfTheOverdrawn(t *testing.T) {
	const senders = 10 * OverdraftsPerSecond
	r := newRig(t, roomy)
	r.headRules.Fee = 2 * plenty
	r.Prune(0, 0)
	for sender := range senders {
		r.hand(1000, pay(sender, 0))
	}
	rationed := len(r.cut(1000, roomy))
	r.headRules.Fee = 1
	r.Prune(1000, 1000)
	if rest := len(r.cut(1000, roomy)); rationed > senders/2 || rationed+rest != senders {
		t.Errorf("%d of %d were cut before the fee fell, and %d after", rationed, senders, rest)
	}
}

func TestAnOpeningFeeCountsAgainstTheBalance(t *testing.T) {
	r, opening := scarceWithALine(t, 0, plenty), pay(1, 0)
	r.submit(1000, opening)
	for fee, want := range map[uint64]chain.Reason{plenty / 2: chain.ReasonNewAccount, 2 * plenty: chain.ReasonOverdraft} {
		r.headRules.OpeningFee = fee
		r.Prune(1000, 1000)
		if why := r.why(1000, opening); why != want {
			t.Errorf("with an opening fee of %d it waits for %q, want %q", fee, why, want)
		}
	}
}

func TestALargerRationMovesTheLine(t *testing.T) {
	r := scarceWithALine(t, 20_000, plenty)
	r.headRules.NewAccounts = chain.DefaultNewAccounts
	r.Prune(1000, 1000)
	if !r.opensWithin(25*time.Second, pay(-2, 0)) {
		t.Error("20,000 new accounts take over 25 s at 1,000 a second")
	}
}

func TestTheRoomFollowsTheLargestBatch(t *testing.T) {
	r := newRig(t, DefaultLimit(1<<14))
	for _, largest := range []int{1 << 15, 1} {
		r.headRules.MaxBatch = largest
		if r.Prune(1000, 1000); r.Stats().Room != DefaultLimit(largest) {
			t.Errorf("with batches of %d the room is %d, and %d on a chain that began with them", largest, r.Stats().Room, DefaultLimit(largest))
		}
	}
}
