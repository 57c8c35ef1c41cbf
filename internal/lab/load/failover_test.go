package load

import (
	"testing"
	"time"

	"harbor.example/kestrel/api"
)

func someNodes() *roster { return newRoster(make([]string, 8), false) }

// heldRun has given node 0 so many payments of one sender, and none commits.
func heldRun(payments uint32) *run {
	roster := someNodes()
	r := &run{roster: roster, agenda: newAgenda(Habits{}, roster), tracker: newTracker(&Record{}, api.Status{})}
	for number := range payments {
		r.handOver(number, r.slot(number), 0, 0)
		r.slot(number).held = true
	}
	return r
}

func (r *run) hedgedAt(now time.Duration) int {
	r.agenda.advance(now, r.hedging, r.slot)
	return len(r.agenda.takeStranded(1000, r.slot))
}

func TestAPaymentGoesToASecondNodeOnceItIs300MillisecondsLate(t *testing.T) {
	r := heldRun(1)
	if r.hedgedAt(500*time.Millisecond) != 0 || r.hedgedAt(550*time.Millisecond) != 1 {
		t.Fatal("it did not go 300 ms after the 250 that a commit is first thought to take")
	}
}

func TestAProgramHedgesWithinItsBudgetAndNotAtAllInOverload(t *testing.T) {
	r := heldRun(100)
	if hedged := r.hedgedAt(time.Second); hedged != 10 {
		t.Fatalf("%d of one program's payments went to a second node", hedged)
	}
	r = heldRun(0)
	for range 100 {
		r.hedging.commit.Observe(5 * time.Second)
	}
	if r.handOver(0, r.slot(0), 0, 0); r.hedgedAt(time.Minute) != 0 {
		t.Fatal("a payment was hedged though all take long")
	}
}

func TestANodeIsShunnedForSilenceOnlyIfAnotherAnswers(t *testing.T) {
	r := newRoster([]string{"a", "b", "c"}, false)
	if r.isOutrun(0, time.Second) {
		t.Fatal("the fault may be with the client")
	}
	r.noteAnswer(1, 2*time.Second, 2*time.Second)
	if !r.isOutrun(0, time.Second) || r.isOutrun(1, time.Second) {
		t.Fatal("only the node that has not answered is outrun")
	}
}

func TestALostNodesPaymentsAreCopiedAtOnceOnlyWhileCommitsArePrompt(t *testing.T) {
	for wait, want := range map[time.Duration]int{300 * time.Millisecond: 100, 10 * time.Second: 0} {
		r := heldRun(100)
		r.hedging.observeCommits(20_000, wait)
		r.roster.nodes[0].shunned.Store(true)      // so that nothing asks for its status
		r.record.Start = time.Now().Add(time.Hour) // and the agenda's time is the test's
		r.lose(t.Context(), 0)
		if copied := r.hedgedAt(time.Second); copied != want {
			t.Errorf("with commits after %s, %d were copied", wait, copied)
		}
	}
}

func TestItTakesNoBudgetToLeaveANodeThatAnswersNothing(t *testing.T) {
	r := heldRun(100)
	r.roster.nodes[0].shunned.Store(true)
	if hedged := r.hedgedAt(time.Second); hedged != 100 {
		t.Fatalf("%d of one program's payments went to a second node", hedged)
	}
}
