package group

import (
	"testing"
	"time"
)

// leadOfFollowers returns the most lines by which any follower is ahead of the leader, in a second.
func (w *world) leadOfFollowers() (most int) {
	leader := w.leader()
	for range 200 {
		w.run(5 * time.Millisecond)
		for _, h := range w.others(leader, 2) {
			most = max(most, h.process.toy.Len-leader.process.toy.Len)
		}
	}
	return most
}

func TestOnlyAmongThreeDoesAFollowerPublishBeforeItsLeader(t *testing.T) {
	t.Parallel()
	if three, five := steadyWorld(t, 1, 3).leadOfFollowers(), steadyWorld(t, 1, 5).leadOfFollowers(); three == 0 || five > 0 {
		t.Errorf("followers were %d lines ahead among three, and %d among five", three, five)
	}
}

func TestAFollowerPublishesNothingThatOnlyItHasSaved(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	leader := w.leader()
	others := w.others(leader, 2)
	leader.hung, others[1].hung = true, true
	w.run(TickEvery + w.oneWay + TickEvery)
	had := others[0].process.toy.Len
	if w.run(time.Second); others[0].process.toy.Len != had {
		t.Errorf("it has applied %d more lines", others[0].process.toy.Len-had)
	}
}
