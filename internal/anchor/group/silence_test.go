package group

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/slow"
)

var calm = flag.Duration("calm", 5*time.Minute, "how long to play short stalls, which takes a minute for each hour")

// stall holds a process up, and all that is sent to it, as a crowded host does.
func (w *world) stall(h *host, span time.Duration) {
	h.stalledUntil = w.now.Add(span)
	w.run(span)
}

func connectedWorld(t *testing.T, seed uint64) *world {
	w := steadyWorld(t, seed, 3)
	w.streams = map[[2]*host][]inFlight{}
	return w
}

func TestAFrozenLeaderIsReplacedWithinFourRoundTripsOfItsSilence(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := connectedWorld(t, seed)
		w.leader().frozen, w.longestPause = true, 0
		w.run(3 * time.Second)
		w.demandNoPauseOver(2*leastSilence + silenceMargin + 4*2*w.oneWay + 2*workEvery)
	}
}

func TestShortStallsBringNoElection(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	w := connectedWorld(t, 1)
	term := w.term()
	for end := w.now.Add(*calm); w.now.Before(end); w.run(w.between(0, 2*time.Second)) {
		w.stall(w.hosts[w.rng.IntN(3)], w.between(0, 300*time.Millisecond))
	}
	if w.term() != term {
		t.Errorf("there were %d elections", w.term()-term)
	}
}

// Whoever leads is held up, as by the callers that an election has gathered.
func TestFalseAlarmsDoNotRepeat(t *testing.T) {
	for _, span := range []time.Duration{450 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(fmt.Sprint(span), func(t *testing.T) {
			t.Parallel()
			w := connectedWorld(t, 1)
			term := w.term()
			for range 20 {
				w.await("leader", 3*time.Second, func() bool { return w.leader() != nil })
				w.stall(w.leader(), span)
				w.run(time.Second)
			}
			if w.term() > term+3 {
				t.Errorf("there were %d elections among three members", w.term()-term)
			}
		})
	}
}

func TestAMemberHoldsItsOwnStallAgainstNoOther(t *testing.T) {
	t.Parallel()
	w := connectedWorld(t, 1)
	for _, h := range w.hosts[:3] {
		was := h.process.member.Status()
		h.process.member.Tick(w.now.Add(time.Second))
		if now := h.process.member.Status(); now.Role != was.Role || now.Leader != was.Leader {
			t.Errorf("%s was a %s under %q, and is a %s under %q", h.name, was.Role, was.Leader.Name, now.Role, now.Leader.Name)
		}
	}
}

// It takes 910 ms if the winner waits for an answer to its own request.
func TestARivalsRequestStandsForItsPreVote(t *testing.T) {
	t.Parallel()
	const seeds = 12
	var total time.Duration
	for seed := range uint64(seeds) {
		w := connectedWorld(t, seed)
		w.run(w.between(0, TickEvery))
		old, began := w.leader(), w.now
		old.frozen = true
		for leader := old; (leader == nil || leader == old) && w.now.Sub(began) < mostPause; leader = w.leader() {
			w.run(time.Millisecond)
		}
		total += w.now.Sub(began)
	}
	if mean := total / seeds; mean > 875*time.Millisecond {
		t.Errorf("an election took %s on average", mean)
	}
}
