package cede

import (
	"math/rand/v2"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/keys"
)

// A rig is one of ten equal validators, 100 ms from a quorum. The first quicker of the others say that they take 50 ms.
type rig struct {
	*Machine
	View
	clock   alarm.Alarm
	quicker int
}

func newRig(t *testing.T, quicker int) *rig {
	t.Helper()
	var members []chain.Validator
	for i := range 10 {
		members = append(members, chain.Validator{Key: keys.TestWallet("cede", i).Public(), Stake: 10})
	}
	r := &rig{View: View{Height: 1, Set: chain.NewSet(members, 10), Interval: chain.DefaultBlockInterval, Calm: true}, quicker: quicker}
	r.Machine = New(Config{
		Clock:      &r.clock,
		QuorumTrip: func() (time.Duration, bool) { return 100 * time.Millisecond, true },
		Takes: func(key chain.Key) uint64 {
			if seat, _ := r.Set.Index(key); seat < r.quicker {
				return 50
			}
			return 101
		},
	})
	return r
}

func (r *rig) wait(span time.Duration) {
	for end := r.clock.Now().Add(span); r.clock.Now() < end; {
		r.clock.Set(r.clock.Now().Add(50 * time.Millisecond))
		r.Step(r.View)
	}
}

func (r *rig) commit(blocks int, each time.Duration) {
	for range blocks {
		r.wait(each)
		r.Height++
		r.Step(r.View)
	}
}

func (r *rig) says() wire.Turns { return r.Word(r.Fork) }

const quick = 150 * time.Millisecond

func TestOnlyOneThatHalfOfTheStakeBeatsCedes(t *testing.T) {
	for quicker, cedes := range map[int]bool{0: false, 4: false, 5: true, 9: true} {
		r := newRig(t, quicker)
		r.commit(30, quick)
		if word := r.says(); word.Cedes.Has(r.Height) != cedes || word.Serves.Has(r.Height) == cedes {
			t.Errorf("beaten by %d of 10, it says %+v at height %d", quicker, word, r.Height)
		}
	}
}

func TestStallsInSigningCountAsDistanceDoes(t *testing.T) {
	r := newRig(t, 0)
	for i := range 100 {
		r.NoteSigning(time.Duration(i%20/19) * 40 * time.Millisecond)
	}
	if r.commit(30, quick); !r.says().Cedes.Has(r.Height) {
		t.Errorf("it says %+v", r.says())
	}
}

func TestAnIdleChainCedesNothing(t *testing.T) {
	r := newRig(t, 9)
	for range 20 {
		r.commit(3, time.Second)
		if r.commit(2, quick); r.says() != (wire.Turns{Takes: r.says().Takes}) {
			t.Fatalf("it says %+v", r.says())
		}
	}
}

func TestARestLeavesTheChainQuickUnlessItsBlockIsLate(t *testing.T) {
	r := newRig(t, 9)
	rest := func(late time.Duration) {
		r.wait(time.Second + late)
		r.Height, r.RestsUntil = r.Height+1, r.clock.Now().Add(time.Second)
		r.Step(r.View)
	}
	for range 30 {
		rest(quick)
	}
	if !r.Quick() || r.says() != (wire.Turns{Takes: 101}) {
		t.Errorf("an idle chain is quick: %t, and it says %+v", r.Quick(), r.says())
	}
	if rest(slowHeight); r.Quick() {
		t.Error("it is quick after a late block")
	}
}

func TestASetbackTakesTheWordBackFromTheHeightAfterNext(t *testing.T) {
	for name, setback := range map[string]func(*rig){
		"a slow height": func(r *rig) { r.wait(slowHeight) },
		"a replay":      func(r *rig) { r.Calm = false; r.Step(r.View); r.Calm = true },
	} {
		r := newRig(t, 9)
		r.commit(30, quick)
		setback(r)
		at := r.Height
		for ; r.Height < at+leastNotice+2; r.commit(1, quick) {
			if r.says().Cedes.Has(r.Height) != (r.Height < at+2) {
				t.Errorf("after %s at height %d, it says %+v at %d", name, at, r.says(), r.Height)
			}
		}
		if r.commit(leastQuick, quick); !r.says().Cedes.Has(r.Height) {
			t.Errorf("after %s it does not cede again", name)
		}
	}
}

func TestNoWordHoldsAmongLapsThatOutlastAHostileTurn(t *testing.T) {
	for each, holds := range map[time.Duration]bool{300 * time.Millisecond: true, 350 * time.Millisecond: false, 750 * time.Millisecond: false} {
		r := newRig(t, 9)
		r.commit(4*lap-1, quick)
		for r.commit(lap+2, each); r.Height < 100; r.commit(1, each) {
			if r.says().Cedes.Has(r.Height) != holds || !r.Quick() {
				t.Fatalf("with heights of %s, it says %+v at %d", each, r.says(), r.Height)
			}
		}
	}
}

func TestItsOwnStallIsNoSlowHeight(t *testing.T) {
	r := newRig(t, 9)
	r.commit(30, quick)
	r.clock.Set(r.clock.Now().Add(time.Second))
	if r.commit(3, quick); !r.says().Cedes.Has(r.Height) {
		t.Errorf("it says %+v", r.says())
	}
}

func TestNoWordOutlivesItsFork(t *testing.T) {
	r := newRig(t, 9)
	r.commit(30, quick)
	r.Fork, r.Height = 1, 20
	for ; r.Height < 20+leastNotice; r.commit(1, quick) {
		if r.says().Cedes.Has(r.Height) {
			t.Fatalf("it says %+v at height %d", r.says(), r.Height)
		}
	}
}

// Nodes agree on a turn only if they have all had the time to hear of it.
func TestTheWordOnNearHeightsNeverChanges(t *testing.T) {
	dice, r, changes := rand.New(rand.NewPCG(1, 2)), newRig(t, 9), 0
	for range 20_000 {
		if dice.IntN(30) == 0 {
			r.quicker, r.Slow = dice.IntN(10), dice.IntN(5) == 0
		}
		before := r.says()
		if dice.IntN(3) == 0 {
			r.Height += chain.Height(1 + dice.IntN(20)/19*dice.IntN(30))
		}
		r.wait(time.Duration(1+dice.IntN(100)/99*900) * time.Millisecond)
		for h, word := r.Height, r.says(); h < r.Height+leastNotice; h++ {
			takenBack := before.Cedes.Has(h) && !word.Cedes.Has(h) && h >= r.Height+2
			if takenBack {
				changes++
			} else if before.Cedes.Has(h) != word.Cedes.Has(h) || before.Serves.Has(h) != word.Serves.Has(h) {
				t.Fatalf("at height %d, %+v became %+v", r.Height, before, word)
			}
		}
	}
	if changes == 0 {
		t.Error("nothing was ever taken back")
	}
}
