package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestACrowdedQueueSetsAsideOnlyWhatWasPassedAndCannotPay(t *testing.T) {
	r, overdraft := newRig(t, 1000), pay(2, 0)
	overdraft.Amount = plenty
	r.submit(0, pay(1, 0), pay(1, 1), pay(1, 3), overdraft)
	for sender := range 600 {
		r.submit(3000, pay(10+sender, 1))
	}
	r.block(4000)
	for p, want := range map[chain.Payment]bool{pay(1, 0): false, pay(1, 1): false, pay(1, 3): true, overdraft: true, pay(10, 1): false} {
		if got := r.senderOf(p.From).at(p.Nonce).aside; got != want || !r.holds(p) {
			t.Errorf("%x/%d: aside is %t", p.From[:8], p.Nonce, got)
		}
	}
	r.Prune(60_000, 60_000) // in overload the chain reaches nothing younger
	if s := r.Stats(); s.Aside != 2 {
		t.Errorf("it should set nothing aside that has not been passed: %+v", s)
	}
	r.block(60_000)
	if s := r.Stats(); s.Posted != 2 || s.Aside != 602 || s.GivenUp != 0 {
		t.Errorf("with room to keep them all: %+v", s)
	}
}

func TestOnlyTheFarthestAreGivenUpAndOnlyForRoom(t *testing.T) {
	const limit, senders = 1000, 5
	r := newRig(t, limit)
	for round := range chain.Time(senders) {
		r.submit(round*10_000, run(int(round), 1, limit/2)...)
		r.block(round*10_000 + 5000)
		if s := r.Stats(); s.Waiting > limit || (s.GivenUp > 0) != (round >= 2) {
			t.Fatalf("after %d chains: %+v", round+1, s)
		}
	}
	for sender := range senders {
		near, far := pay(sender, limit*7/8/senders), pay(sender, limit*7/8/senders+1)
		if !r.holds(near) || r.why(50_000, far) != chain.ReasonGivenUp {
			t.Errorf("sender %d: it holds the nearer is %t, and the farther %t", sender, r.holds(near), r.holds(far))
		}
	}
}

// The client goes round its unpaid payments in any order, at twice what blocks take. They are half as many again as the queue holds.
func TestAClientThatResendsInAnyOrderCatchesUp(t *testing.T) {
	const limit, senders, each, batch = 4000, 10, 600, 50
	r, dice := newRig(t, limit), rand.New(rand.NewPCG(1, 3))
	var unpaid, lap []chain.Payment
	for sender := range senders {
		unpaid = append(unpaid, run(sender, 0, each)...)
	}
	for second := range chain.Time(2 * senders * each / batch) {
		now := 1000 * second
		if len(lap) == 0 {
			lap = slices.Clone(unpaid)
			dice.Shuffle(len(lap), func(i, j int) { lap[i], lap[j] = lap[j], lap[i] })
		}
		for ; len(lap) > 0 && dice.IntN(2*batch) > 0; lap = lap[1:] {
			_ = r.post(now, lap[0]) // it may be refused
		}
		r.HandOver(now, ToOwners, roomy, &fourOwners{isSelf: true})
		r.block(now+1000, r.cut(now, batch)...)
		unpaid = slices.DeleteFunc(unpaid, func(p chain.Payment) bool { return p.Nonce < r.nonces[p.From] })
	}
	if len(unpaid) > 0 {
		t.Errorf("in twice the time that full blocks need, %d are unpaid: %+v", len(unpaid), r.Stats())
	}
}

func TestWhatIsFarAheadKeepsNothingNearerOutAndIsNotGivenUpYoung(t *testing.T) {
	r := newRig(t, 1000)
	r.submit(0, run(1, 5000, 500)...)
	for sender := range 200 {
		r.submit(0, pay(2+sender, 1))
	}
	r.block(1000)
	r.submit(1000, run(0, 1, 300)...)
	for sender := range 200 {
		r.submit(1000, pay(1000+sender, 0))
	}
	r.block(2000)
	if s := r.Stats(); s.Waiting != 1200 || s.GivenUp > 0 {
		t.Errorf("it holds %+v", s)
	}
}
