package group

import (
	"testing"
	"time"
)

func TestALeaderThatResignsCostsNoElection(t *testing.T) {
	for seed := range uint64(4) {
		var pauses [2]time.Duration
		for i, resigns := range []bool{true, false} {
			w := steadyWorld(t, seed, 3)
			old := w.leader()
			if member := old.process.member; resigns {
				member.Resign()
				w.await("a successor", 2*time.Second, member.HasResigned)
				if next := w.leader(); next == old || member.leader() == "" {
					w.failf("it would stop before another leads")
				}
			}
			w.kill(old)
			w.run(3 * time.Second)
			w.demandNoPauseOver(mostPause)
			pauses[i] = w.longestPause
		}
		t.Logf("commits paused for %v, and for %v after a crash", pauses[0], pauses[1])
		if pauses[0] >= pauses[1] {
			t.Error("resigning gained nothing")
		}
	}
}

func TestAMemberWithNothingToHandOverStopsAtOnce(t *testing.T) {
	alone, three := steadyWorld(t, 1, 1), steadyWorld(t, 1, 3)
	for _, h := range []*host{alone.leader(), three.others(three.leader(), 1)[0]} {
		if h.process.member.Resign(); !h.process.member.HasResigned() {
			t.Errorf("%s waits", h.name)
		}
	}
}
