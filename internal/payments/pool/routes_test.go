package pool

import (
	"testing"

	"harbor.example/kestrel/chain"
)

// overloaded returns a rig whose payments have been waiting for half a minute.
func overloaded(t *testing.T) (r *rig, now chain.Time) {
	r, now = newRig(t, roomy), 30_000
	r.behind = true
	r.submit(0, pay(9, 0))
	r.handOver(0, true)
	r.block(now, pay(9, 0))
	return r, now
}

func TestPaymentsLeaveAnOwnerThatHasGoneEvenInOverload(t *testing.T) {
	for _, gone := range []bool{false, true} {
		r, now := overloaded(t)
		r.submit(now, pay(1, 0), pay(2, 5))
		r.handOver(now, true)
		r.goneOwners[0] = gone
		r.block(now + 1000)
		expect(t, r.handOver(now+1000, true)[1]) // it may be back in a moment
		r.block(now + 2000)
		var want []chain.Payment
		if gone {
			want = []chain.Payment{pay(1, 0), pay(2, 5)}
		}
		expect(t, r.handOver(now+2000, true)[1], want...)
	}
}

func TestASenderStaysWithItsOwnerOnlyWhileItMovesByTheOwnersShare(t *testing.T) {
	for each, stays := range map[int]bool{ownersShare: true, ownersShare / 4: false} {
		r, payments := newRig(t, roomy), run(1, 0, 20*ownersShare)
		r.submit(0, payments...)
		r.handOver(0, true)
		for second := range 10 {
			now := chain.Time(1000 * (second + 1))
			r.block(now, payments[second*each:][:each]...)
			r.handOver(now, true)
		}
		if again := r.Stats().HandedAgain; (again == 0) != stays {
			t.Errorf("at %d a block, %d were handed on again", each, again)
		}
	}
}

// The last of a backlog has waited long, and says nothing of how long a payment takes now.
func TestADrainingChainDoesNotKeepFailoverSlow(t *testing.T) {
	r, now := overloaded(t)
	backlog := run(1, 0, 10*ownersShare)
	r.submit(now, backlog...)
	r.handOver(now, true)
	now += 30_000
	r.behind = false
	for second := range 9 {
		now += 1000
		r.block(now, backlog[second*ownersShare:][:ownersShare]...)
	}
	r.submit(now, pay(2, 0))
	r.handOver(now, true)
	r.block(now+2000, backlog[9*ownersShare:]...)
	expect(t, r.handOver(now+4000, true)[1])
	r.Reached(now+4000, true)
	expect(t, r.handOver(now+4000, true)[1], pay(2, 0))
}

func TestAnOwnerThatIsCrowdedByItsClientsKeepsWhatItOwns(t *testing.T) {
	const limit = 1000
	r, behindGap := newRig(t, limit), run(1, 1, limit/2)
	r.submit(0, behindGap...)
	r.hand(0, behindGap...)
	r.block(10_000)
	if posted := r.Stats().Posted; posted > 0 {
		t.Errorf("%d still take the clients' room", posted)
	}
	r.hand(10_000, pay(1, 0))
	expect(t, r.cut(10_000, roomy), run(1, 0, limit/2+1)...)
}

// Some blocks of an overload hold only what was posted a moment ago: copies of payments that other nodes have long had.
func TestQuickCopiesInOverloadSendNoBacklogToFurtherOwners(t *testing.T) {
	r, now := overloaded(t)
	r.submit(now, pay(1, 0))
	for nonce := range uint64(20) {
		r.submit(now, pay(2, nonce))
		expect(t, r.handOver(now, true)[1])
		now += 1000
		r.block(now, pay(2, nonce))
	}
}
