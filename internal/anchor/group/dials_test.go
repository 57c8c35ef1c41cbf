package group

import (
	"testing"
	"time"
)

// failDials has some members find twice that they can't dial others.
func failDials(from []*host, to ...*host) {
	for _, h := range from {
		for _, shut := range append(to, to...) {
			h.process.member.NoteDial(shut.name, false)
		}
	}
}

func TestTheLeadGoesOnlyFromAMemberThatMostCannotDialToOneThatTheyCan(t *testing.T) {
	for seed := range uint64(3) {
		w := steadyWorld(t, seed, 5)
		old := w.leader()
		others := w.others(old, 4)
		failDials(others[:2], old)
		if w.run(3 * time.Second); w.leader() != old {
			w.failf("half of the others have moved the lead")
		}
		failDials(append(others, old), old, others[0], others[1], others[2])
		if w.run(3 * time.Second); w.leader() != others[3] {
			w.failf("the one member that can be dialled does not lead")
		}
		term := w.term()
		failDials(append(others, old), others[3])
		if w.run(10 * time.Second); w.term() != term {
			w.failf("the lead moves among members that are all alike")
		}
		w.demandNoPauseOver(mostPause)
	}
}
