package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/slow"
)

type inFlight struct {
	Message
	sent time.Time
}

func (w *world) stream(from, to *host, msg Message) {
	link := [2]*host{from, to}
	if w.streams[link] = append(w.streams[link], inFlight{msg, w.now}); len(w.streams[link]) == 1 {
		w.pump(from, to)
	}
}

// pump goes by the link as it is now, so all that a fault held back comes at once when it ends.
func (w *world) pump(from, to *host) {
	for link := [2]*host{from, to}; len(w.streams[link]) > 0; w.streams[link] = w.streams[link][1:] {
		next := w.streams[link][0]
		if from.mute || to.deaf || to.frozen || w.now.Sub(next.sent) < w.oneWay+from.linkDelay+to.linkDelay {
			w.after(max(next.sent.Add(w.oneWay).Sub(w.now), 5*time.Millisecond), func() { w.pump(from, to) })
			return
		}
		w.on(to, 0, func() { to.process.member.Receive(w.now, next.Message) })
	}
}

// stumble has every disk take long over a few writes, which the members then remember.
func (w *world) stumble(delay time.Duration) {
	for _, h := range w.hosts {
		h.diskDelay = delay
	}
	w.run(workEvery)
	for _, h := range w.hosts {
		h.diskDelay = 0
	}
	w.run(3*delay + time.Second)
	w.longestPause = 0
}

func (w *world) term() uint64 { return w.leader().process.member.Status().Term }

// For a moment the slow member finds itself healthy again while the other still holds it sick, so each is first in line.
func TestALeaderIsCutOffJustAfterASlowLinkHasHealed(t *testing.T) {
	for _, stumble := range []time.Duration{0, 200 * time.Millisecond} {
		for gap := time.Duration(0); gap < time.Second; gap += TickEvery {
			t.Run(fmt.Sprint(stumble, " ", gap), func(t *testing.T) {
				t.Parallel()
				w := steadyWorld(t, uint64(gap), 3)
				w.streams = map[[2]*host][]inFlight{}
				w.stumble(stumble)
				slowed := w.leader()
				slowed.linkDelay = 680 * time.Millisecond
				w.run(4 * time.Second)
				w.heal(slowed)
				w.run(gap)
				cut, term := w.leader(), w.term()
				cut.deaf, cut.mute, w.longestPause = true, true, 0
				w.run(3 * time.Second)
				if w.demandNoPauseOver(mostPause); w.term() != term+1 {
					t.Errorf("it took %d elections", w.term()-term)
				}
			})
		}
	}
}

// A hand-over takes three trips over the slow link, and Raft may give it up before they end.
func TestALeaderWhoseLinksBecomeSlowIsReplacedInOneElection(t *testing.T) {
	for delay := 200 * time.Millisecond; delay < 500*time.Millisecond; delay += 20 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			w := steadyWorld(t, uint64(delay), 3)
			w.streams = map[[2]*host][]inFlight{}
			slowed, term := w.leader(), w.term()
			slowed.linkDelay = delay
			w.await("other leader", 1600*time.Millisecond, func() bool { return w.leader() != nil && w.leader() != slowed })
			if w.run(3 * time.Second); w.term() != term+1 {
				t.Errorf("it took %d elections", w.term()-term)
			}
		})
	}
}

func TestALeaderThatNoQuorumAnswersSendsItsCallersOn(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	h := w.leader()
	h.mute = true
	w.await("refusal", unanswered+2*w.oneWay+TickEvery, func() bool { return h.process.member.Status().Role != Leader })
}

// With two of five gone, the vote needs four messages, so one try mostly fails.
func TestAnElectionOutlastsLostMessages(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := steadyWorld(t, seed, 5)
			for _, h := range append(w.others(w.leader(), 1), w.leader()) {
				w.kill(h)
			}
			w.loss = 0.2
			leads := func(h *host) bool { return h.process != nil && h.process.member.isLeader() }
			w.await("leader", strayPatience/2, func() bool { return slices.ContainsFunc(w.hosts, leads) })
		})
	}
}

func TestOneMinorityFailsHardUponAnother(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			size := []int{3, 3, 5}[seed%3]
			w := steadyWorld(t, seed, size)
			if seed%2 == 0 {
				w.streams = map[[2]*host][]inFlight{}
			}
			w.stumble(w.between(0, time.Duration(w.rng.IntN(3))*500*time.Millisecond))
			for range 6 {
				struck := w.minority(size)
				for _, h := range struck {
					f := faults[w.rng.IntN(len(faults))]
					w.note(h, f.name)
					f.strike(w, h)
				}
				w.run(w.between(0, 4*time.Second))
				for _, h := range struck {
					w.note(h, "healed")
					w.heal(h)
				}
				isWell := func() bool { return w.now.Sub(w.grew) < 2*workEvery && w.isWhole() && !w.hasSlowChore() }
				w.await("whole group", 10*time.Second, isWell)
				w.run(w.between(0, 600*time.Millisecond))
				w.await("whole group", 10*time.Second, isWell) // a fault may bring an election just after it ends
				w.demandNoPauseOver(mostPause)
			}
		})
	}
}

// minority mostly has the leader in it.
func (w *world) minority(size int) (chosen []*host) {
	if leader := w.leader(); leader != nil && w.rng.IntN(4) > 0 {
		chosen = append(chosen, leader)
	}
	for _, i := range w.rng.Perm(size) {
		if h := w.hosts[i]; h != w.leader() && len(chosen) < size/2 {
			chosen = append(chosen, h)
		}
	}
	return chosen
}

// hasSlowChore reports that a disk is still at a write from before it was healed.
func (w *world) hasSlowChore() bool {
	for _, h := range w.hosts {
		if h.process != nil && h.process.member.health().Waiting > TickEvery {
			return true
		}
	}
	return false
}
