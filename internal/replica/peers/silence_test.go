package peers_test

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	. "harbor.example/kestrel/internal/replica/peers/peerstest"
)

const tick = 50 * time.Millisecond

// listen has some validators speak with a gap, and returns how long it takes until validator 1 is unheard, or else the limit.
func listen(n *Net, limit, gap time.Duration, speakers ...int) (took time.Duration) {
	for ; took < limit; took += tick {
		for _, i := range speakers {
			if took%gap == 0 {
				n.Hear(Key(i), nil)
			}
		}
		if n.Listen(n.Set, 0); n.Unheard(Key(1)) {
			break
		}
		n.Clock.Set(n.Clock.Now().Add(tick))
	}
	return took
}

func expectSilentAfter(t *testing.T, n *Net, gap, least, most time.Duration) {
	t.Helper()
	n.Hear(Key(1), nil)
	if took := listen(n, time.Minute, gap, 2, 3); took < least || took > most {
		t.Fatalf("it was found silent after %s, not %s to %s", took, least, most)
	}
}

func TestSilenceFollowsHowOftenMostAreHeard(t *testing.T) {
	n := New(1, 1, 1, 1)
	expectSilentAfter(t, n, tick, 600*time.Millisecond, 600*time.Millisecond)
	n = New(1, 1, 1, 1)
	listen(n, 11*time.Second, 550*time.Millisecond, 1, 2, 3)
	expectSilentAfter(t, n, 550*time.Millisecond, 700*time.Millisecond, time.Second)
}

func TestAFalseAlarmEarnsMoreTimeAndAnAbsenceIsTold(t *testing.T) {
	n := New(1, 1, 1, 1)
	listen(n, time.Minute, tick, 2, 3)
	expectSilentAfter(t, n, tick, 1150*time.Millisecond, 1200*time.Millisecond)
	n.TakeReturned()
	n.Clock.Set(n.Clock.Now().Add(time.Second))
	n.Wait(0)
	if told := n.TakeReturned(); !slices.Contains(told, Key(1)) || len(told) != 1 || !n.Silent(n.Set, Key(1)) {
		t.Fatalf("%v are told, and the one that was away must wait for that", told)
	}
}

func TestANodesOwnStallOrBadLinkCountsAgainstNobody(t *testing.T) {
	n := New(1, 1, 1, 1)
	listen(n, time.Second, tick, 1, 2, 3)
	n.Clock.Set(n.Clock.Now().Add(800 * time.Millisecond))
	if listen(n, 300*time.Millisecond, tick, 2, 3) < 300*time.Millisecond {
		t.Fatal("a validator whose word waited to be read was found silent")
	}
	if took := listen(New(1, 1, 1, 1), time.Minute, tick); took < 1500*time.Millisecond {
		t.Fatalf("a node that hears nobody blamed a peer after %s", took)
	}
}

func probationLasts(n *Net, held uint64, witnesses ...int) (took time.Duration) {
	for _, i := range witnesses {
		n.OnMissed(n.Set, Key(i))
	}
	for ; took < 5*time.Minute && n.OnProbation(func() peers.Progress { return peers.Progress{Set: n.Set, Held: held} }); took += time.Second {
		n.Wait(time.Second)
	}
	return took
}

func TestProbationTakesMostOfTheStakeAndDoublesWithARelapse(t *testing.T) {
	n := New(1, 1, 1, 1)
	if probationLasts(n, 0, 1, 2, 2, 9) > 0 {
		t.Fatal("half of the stake and a guest were enough")
	}
	for _, want := range []time.Duration{8, 16, 32, 64, 64} {
		if took := probationLasts(n, 0, 1, 2, 3); (took - want*time.Second).Abs() > time.Second {
			t.Fatalf("it lasted %s, not %d s", took, want)
		}
	}
	n.Say(1, wire.Status{Voting: true, Held: 100})
	n.Say(2, wire.Status{Voting: true, Held: 100})
	if took := probationLasts(n, 50, 1, 2, 3); took < 5*time.Minute {
		t.Fatalf("it ended after %s, though the node is behind", took)
	}
}

func TestAPeerWhoseLinkHasEndedOwesAPulseUntilOthersBringIt(t *testing.T) {
	n := New(1, 1, 1, 1)
	n.Up(Key(1), true)
	expectSilentAfter(t, n, tick, 600*time.Millisecond, 600*time.Millisecond)
	n.Hear(Key(1), nil)
	if listen(n, 2*time.Second, tick, 2, 3) < 2*time.Second {
		t.Fatal("one that is heard through others was held to the pulse")
	}
}
