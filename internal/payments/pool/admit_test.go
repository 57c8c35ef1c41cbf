package pool

import (
	"errors"
	"math/rand/v2"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestAFillingQueueRefusesTheFarthestFirstAndNamesTheNonceThatItLacks(t *testing.T) {
	r := newRig(t, 100)
	taken := 0
	for r.post(0, pay(1, uint64(taken))) == nil {
		taken++
	}
	refusal, _ := errors.AsType[*Refusal](r.post(0, pay(1, 70)))
	if taken != 57 || refusal == nil || refusal.SendFirst != 57 || !errors.Is(refusal, ErrFull) {
		t.Fatalf("one sender got %d places, and then %v", taken, refusal)
	}
	for sender := range 43 {
		r.submit(0, pay(2+sender, 0))
	}
	if !r.Full() || r.post(0, pay(99, 0)) == nil || r.post(0, pay(1, 0)) != nil {
		t.Error("a full queue must refuse a new payment, and no other")
	}
	r.hand(0, pay(99, 0))
	expect(t, r.cut(0, 10), pay(99, 0))
}

func TestACrowdedQueueKnowsOnlyExactCopiesAsChecked(t *testing.T) {
	r, held := newRig(t, 1000), run(1, 1, 500)
	r.submit(0, held...)
	forged := held[0]
	forged.Signature[0]++
	for p, want := range map[chain.Payment]bool{held[0]: true, forged: false, rival(held[0]): false, pay(1, 0): false} {
		if checked, err := r.screen(p); checked != want || err != nil {
			t.Errorf("nonce %d: checked is %t, with %v", p.Nonce, checked, err)
		}
	}
}

func TestANewerRivalGoesFirstAndTheOlderComesBackIfThatExpires(t *testing.T) {
	r, older := newRig(t, roomy), pay(1, 1)
	newer := rival(older)
	newer.Expires = 5
	r.submit(0, older, newer, older)
	expect(t, r.handOver(0, true)[0], newer)
	r.block(6000, pay(1, 0))
	expect(t, r.handOver(6000, true)[0], older)
	for range mostRivals - 1 {
		older = rival(older)
		r.submit(6000, older)
	}
	if r.post(6000, rival(older)) == nil {
		t.Error("it takes rivals without end")
	}
}

func TestABlockVisitsOnlySoManySendersInVainAndInTimeAll(t *testing.T) {
	slow.Test(t)
	const senders = 3 * mostSwept
	r := newRig(t, roomy)
	for sender := range senders {
		r.submit(0, run(sender, 0, 2)...)
		r.nonces[key(sender)]++
	}
	for left := senders - mostSwept; left >= 0; left -= mostSwept {
		r.block(1000)
		if got := r.Stats().Waiting; got != senders+left {
			t.Fatalf("%d wait, want %d", got, senders+left)
		}
	}
	for sender := range senders {
		r.nonces[key(sender)]++
	}
	if r.block(2000); r.Stats().Waiting != 0 {
		t.Errorf("%d wait that have paid, so the sweep could fall behind the blocks", r.Stats().Waiting)
	}
}

func TestTheRoomFollowsWhatBlocksPay(t *testing.T) {
	const least = 100
	r := newRig(t, least)
	r.headRules.MaxBatch = 3 * least
	for block := range 3 {
		var taken []chain.Payment
		for r.post(0, pay(len(taken), r.nonces[key(len(taken))])) == nil {
			taken = append(taken, pay(len(taken), r.nonces[key(len(taken))]))
		}
		if want := []int{least, least * blocksHeld, r.headRules.MaxBatch * blocksHeld}[block]; len(taken) != want {
			t.Fatalf("it took %d, want %d", len(taken), want)
		}
		r.block(0, taken...)
	}
	for range 100 {
		r.block(0)
	}
	if got := r.Stats().Room; got != least {
		t.Errorf("an idle node has room for %d", got)
	}
}

func TestAPausedPoolTakesNothing(t *testing.T) {
	r := newRig(t, roomy)
	r.Pause(true)
	p := pay(1, 0)
	if _, err := r.screen(p); err == nil || r.post(0, p) == nil {
		t.Error("it took a payment")
	}
}

// The node is its own senders' owner. Whatever is lost, replaced or undone, it must end with all paid and nothing held.
func TestRandomTrafficAllCommitsAndLeavesNothingBehind(t *testing.T) {
	slow.Test(t)
	const senders, each = 6, 40
	for seed := range uint64(100) {
		dice, r, now := rand.New(rand.NewPCG(seed, 0)), newRig(t, 150), chain.Time(0)
		var live []uint32
		runs := map[uint32][]chain.Payment{}
		step := func(faulty bool) {
			now += 500
			r.HandOver(now, ToOwners, roomy, &fourOwners{isSelf: true})
			cut := r.cut(now, 1+dice.IntN(30))
			runs[r.runs], live = cut, append(live, r.runs)
			for len(live) > dice.IntN(3) {
				for _, p := range runs[live[0]] {
					if p.Nonce == r.nonces[p.From] && (!faulty || dice.IntN(10) > 0) {
						r.nonces[p.From]++
					}
				}
				r.Recall(now, live[0])
				live = live[1:]
			}
			r.block(now)
		}
		for range 100 {
			for range 10 {
				p := pay(dice.IntN(senders), dice.Uint64N(each))
				p.Reference, p.Amount = dice.Uint64N(3), plenty*(dice.Uint64N(8)/7)
				p.Expires = max(now.Seconds()+1, 3600*dice.Uint64N(2))
				_ = r.post(now, p) // it may be refused
			}
			r.nonces[key(dice.IntN(10*senders))] /= 2
			step(true)
		}
		for range 150 {
			for sender := range senders {
				for nonce := r.nonces[key(sender)]; nonce < each; nonce++ {
					_ = r.post(now, pay(sender, nonce))
				}
			}
			step(false)
		}
		s := r.Stats()
		if s.Waiting+s.Posted+s.Owned+s.Ready+s.Rationed+s.Offered+r.senders.Len()+len(r.all) != 0 || r.nonces[key(0)] != each {
			t.Fatalf("seed %d: %+v, with %d senders", seed, s, r.senders.Len())
		}
	}
}

func TestExpiredRivalsLeaveRoomForNewOnes(t *testing.T) {
	r, p := newRig(t, roomy), pay(1, 2)
	r.submit(0, pay(1, 1))
	for round := range uint64(3) {
		for range mostRivals {
			p = rival(p)
			p.Expires = 10*round + 5
			r.submit(chain.Time(10_000*round), p)
		}
		r.checkBooks()
	}
	if s := r.Stats(); s.Waiting != 1+mostRivals {
		t.Errorf("it holds %+v", s)
	}
}
