package pool

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func (r *rig) offers(busy bool) []chain.Payment {
	payments, _ := r.Offers(0, WayOf(busy), roomy)
	return payments
}

func TestAPaymentThatOthersPassGoesToEachOwnerAndThenToTheProposer(t *testing.T) {
	r, stuck := newRig(t, roomy), pay(1, 0)
	r.submit(0, stuck)
	var reachedAt [4]chain.Time
	now := chain.Time(0)
	for ; len(r.offers(true)) == 0; now += 1000 {
		other := pay(2, uint64(now/1000))
		r.submit(now, other)
		for rank, payments := range r.handOver(now, true) {
			if len(payments) > 0 && payments[0] == stuck {
				reachedAt[rank] = now
			}
		}
		r.block(now+1000, other)
	}
	if want := [4]chain.Time{0, 2000, 4000, 6000}; reachedAt != want || now != 9000 {
		t.Errorf("it reached its owners at %v, and the proposer at %d", reachedAt, now)
	}
}

// Twice as many come as commit, and copies would only lengthen the wait.
func TestWaitingInOverloadBringsNoCopies(t *testing.T) {
	r := newRig(t, roomy)
	r.behind = true
	for second := range 80 {
		now := chain.Time(1000 * second)
		r.submit(now, pay(2*second, 0), pay(2*second+1, 0))
		r.handOver(now, true)
		r.block(now+1000, pay(second, 0))
	}
	if again := r.Stats().HandedAgain; again > 0 {
		t.Errorf("%d payments were handed on again", again)
	}
}

func TestAPaymentBehindAGapRestsUntilItsSenderMoves(t *testing.T) {
	r := newRig(t, roomy)
	r.submit(0, pay(1, 2))
	for now := chain.Time(0); now < 60_000; now += 1000 {
		r.handOver(now, true)
		r.block(now + 1000)
	}
	if again := r.Stats().HandedAgain; again > 0 {
		t.Fatalf("it was handed on %d times more", again)
	}
	r.block(61_000, pay(1, 0))
	expect(t, r.handOver(61_000, true)[1], pay(1, 2))
}

func TestAQuietChainOffersAPaymentFirstAndAWhileBesideItsOwner(t *testing.T) {
	r := newRig(t, roomy)
	r.submit(0, pay(1, 1), pay(2, 0))
	expect(t, r.handOver(0, false)[0])
	expect(t, r.offers(false), pay(2, 0), pay(1, 1))
	expect(t, r.offers(true))
	r.block(2000)
	expect(t, r.handOver(2000, false)[0], pay(1, 1), pay(2, 0))
	expect(t, r.offers(false), pay(2, 0), pay(1, 1))
	r.block(4000)
	r.handOver(4000, false)
	expect(t, r.offers(false))
}

// With nothing of its own to compare, a node can't tell hostile owners from a slow link.
func TestALonePaymentPassesItsOwnersSoonEvenIfNothingCommits(t *testing.T) {
	for behind, want := range map[bool]chain.Time{false: 8000, true: 14_000} {
		r, now := newRig(t, roomy), chain.Time(0)
		r.behind = behind
		r.submit(0, pay(1, 0))
		for r.handOver(now, true); len(r.offers(true)) == 0; r.handOver(now, true) {
			now += 1000
			r.block(now)
		}
		if now != want {
			t.Errorf("with runs waiting %t, it reached the proposers at %d", behind, now)
		}
	}
}

// Were all handed on at every move, each owner would soon hold every sender's, and have no room for its own.
func TestASmallMoveHandsOnOnlyWhatIsNear(t *testing.T) {
	r, behindGap := newRig(t, roomy), run(1, 2, 1000)
	r.submit(0, behindGap...)
	r.handOver(0, true)
	r.block(3000)
	r.handOver(3000, true)
	r.block(4000, pay(1, 0))
	expect(t, r.handOver(4000, true)[1], behindGap[:reachPerMove-1]...)
	r.block(5000, pay(1, 1))
	expect(t, r.handOver(5000, true)[1], behindGap[reachPerMove-1:]...) // with no gap left, the owner has no excuse
}
