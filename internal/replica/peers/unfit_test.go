package peers_test

import (
	"testing"

	"harbor.example/kestrel/internal/peer/wire"
	. "harbor.example/kestrel/internal/replica/peers/peerstest"
)

func TestASlowValidatorIsExcusedOnlyWhileTheRestAreAQuorum(t *testing.T) {
	n := New(1, 1, 1, 1)
	n.Say(1, wire.Status{Voting: true, Slow: true})
	if !n.Excused(n.Set, Key(1)) || n.Excused(n.Set, Key(2)) {
		t.Fatal("only the one that says it is slow should be excused")
	}
	n.SetSlow(true)
	if n.Excused(n.Set, Key(0)) || n.Excused(n.Set, Key(1)) {
		t.Fatal("one of a slow half was excused")
	}
	n.Say(1, wire.Status{Voting: true})
	if !n.Excused(n.Set, Key(0)) {
		t.Fatal("the node does not excuse itself")
	}
	n.Down(Key(2))
	if n.Excused(n.Set, Key(0)) {
		t.Fatal("a validator that is down counted toward the quorum")
	}
}

func TestANodeThatHearsNoQuorumBlamesNobodyForSilence(t *testing.T) {
	n := New(1, 1, 1, 1)
	n.Clock.Set(n.Clock.Now() + 1500)
	n.Hear(Key(2), nil)
	if n.Silent(n.Set, Key(1)) {
		t.Fatal("the fault may be with this node's own link")
	}
	n.Hear(Key(3), nil)
	if !n.Silent(n.Set, Key(1)) || n.Silent(n.Set, Key(0)) || n.Silent(n.Set, Key(2)) {
		t.Fatal("only the one that has missed its heartbeat should be silent")
	}
}
