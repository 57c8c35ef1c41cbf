package group

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// mostPause is half of what finality may pause, since validators must find the new leader too.
const mostPause = 1500 * time.Millisecond

// steadyWorld has run for a while with round trips of 140 ms, and has a backup of each member.
func steadyWorld(t *testing.T, seed uint64, size int) *world {
	w := newWorld(t, seed, size)
	w.demandProgress()
	for _, h := range w.hosts {
		w.backUp(h)
	}
	w.run(w.between(5*time.Second, 6*time.Second))
	w.longestPause, w.seen = 0, map[string]int{}
	return w
}

func (w *world) demandNoPauseOver(most time.Duration) {
	w.t.Helper()
	if pause := max(w.longestPause, w.now.Sub(w.grew)); pause > most || w.seen["founding"] > 0 {
		w.failf("commits paused for %v, and %d groups were founded", pause, w.seen["founding"])
	}
}

func (w *world) others(than *host, count int) (others []*host) {
	for _, h := range w.hosts {
		if h != than && h.process != nil && len(others) < count {
			others = append(others, h)
		}
	}
	return others
}

func TestAMinorityWithTheLeaderFailsAndComesBack(t *testing.T) {
	slow.Test(t)
	for i, f := range faults {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s of %d", f.name, size), func(t *testing.T) {
				t.Parallel()
				w := steadyWorld(t, uint64(i), size)
				struck := append(w.others(w.leader(), size/2-1), w.leader())
				for _, h := range struck {
					f.strike(w, h)
				}
				w.run(8 * time.Second)
				for _, h := range struck {
					w.heal(h)
				}
				w.demandProgress()
				w.demandNoPauseOver(mostPause)
			})
		}
	}
}

func TestAPowerCutWithOneOldDiskLosesNothing(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := steadyWorld(t, 1, size)
			// Only a bare majority has the last lines, and one of it loses them.
			leader := w.leader()
			others := w.others(leader, size)
			for _, h := range others[:size/2] {
				h.deaf = true
			}
			w.run(2 * time.Second)
			for _, h := range w.hosts {
				w.cutPower(h)
			}
			w.putBack(leader, leader.backups[0])
			for _, h := range append(others[:size/2:size/2], leader) {
				w.heal(h)
			}
			w.run(strayPatience - time.Second)
			w.heal(others[size/2])
			w.await("new group", 2*strayPatience, func() bool { return w.leader() != nil })
			w.heal(others[size-2])
			w.demandProgress()
			if w.trustFrom != 0 || w.seen["founding"] != 1 {
				t.Errorf("the stale majority did not wait: %v", w.seen)
			}
		})
	}
}

func TestABareMajorityGoesOnAfterAPowerCut(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	leader := w.leader()
	others := w.others(leader, 2)
	for _, h := range w.hosts {
		w.cutPower(h)
	}
	w.heal(others[0])
	w.run(3 * strayPatience)
	if waiting := others[0].process.member.Status().Waiting; !strings.Contains(waiting, "1 of 3") || w.leader() != nil {
		t.Fatalf("one of three waits for %q", waiting)
	}
	w.heal(others[1])
	w.await("new group", strayPatience+3*time.Second, func() bool { return w.leader() != nil })
	w.heal(leader)
	w.demandProgress()
}

func TestTheGroupGrowsAndShrinksWithNoHalt(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 1)
	if err := w.leader().process.member.Add(seatOf(1).Name, seatOf(1).URL); err == nil {
		t.Fatal("a member was added to one that it can't reach")
	}
	for i := range 5 {
		w.add(i)
	}
	dead := w.hosts[2]
	w.kill(dead)
	w.add(5)
	w.remove(dead)
	w.heal(dead)
	for range 4 {
		w.remove(w.leader())
	}
	w.demandProgress()
	w.demandNoPauseOver(mostPause)
	w.run(2 * strayPatience)
	for _, h := range w.others(w.leader(), 5) {
		if role := h.process.member.Status().Role; role != Removed {
			t.Errorf("%s is %s", h.name, role)
		}
	}
}

func TestABackupFromBeforeTheGroupGrewJoinsIt(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		t.Run(fmt.Sprint("cut off ", cutOff), func(t *testing.T) {
			t.Parallel()
			w := steadyWorld(t, 1, 1)
			for i := range 3 {
				w.add(i)
			}
			first := w.hosts[0]
			w.putBack(first, first.backups[0])
			first.deaf, first.mute = cutOff, cutOff
			w.start(first)
			w.run(3 * time.Second)
			// Its own group has the higher number, and must not win.
			for _, h := range w.hosts[:3] {
				w.cutPower(h)
				w.heal(h)
			}
			w.demandProgress()
			if w.trustFrom != 0 || (cutOff && w.seen["stale roster"] == 0) {
				t.Errorf("%v", w.seen)
			}
		})
	}
}

func TestTheLeadDoesNotBounceAmongTheSick(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	for range 20 {
		for _, h := range w.hosts {
			h.diskDelay = w.between(600*time.Millisecond, 1100*time.Millisecond)
		}
		w.run(3 * time.Second)
	}
	if w.demandNoPauseOver(4 * time.Second); w.seen["turn"] > 1 {
		t.Errorf("the lead moved %d times", w.seen["turn"])
	}
	w.kill(w.leader())
	length := w.length
	w.await("progress on slow disks", 15*time.Second, func() bool { return w.length > length+4 })
}

func TestTheLeadStaysWhenAllDisksTakeSeconds(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	for range 20 {
		for _, h := range w.hosts {
			h.diskDelay = w.between(2*time.Second, 3*time.Second)
		}
		w.run(3 * time.Second)
	}
	if w.seen["turn"] > 1 {
		t.Errorf("the lead moved %d times", w.seen["turn"])
	}
}

func TestAHungLeaderIsReplacedThoughAnotherDiskHungLately(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	for range 4 {
		h := w.leader()
		h.hung = true
		w.run(10 * time.Second)
		h.hung = false
		w.run(5 * time.Second)
	}
	w.demandNoPauseOver(3 * time.Second)
}

func TestAHungDiskDoesNotHoldUpANewGroup(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			w := steadyWorld(t, 1, 3)
			for _, h := range w.hosts[:3] {
				w.cutPower(h)
				w.heal(h)
			}
			w.hosts[i].hung = true
			w.await("new group", 4*strayPatience, func() bool { return w.leader() != nil })
			w.heal(w.hosts[i])
			w.demandProgress()
		})
	}
}

func TestAMemberWhoseLogIsShorterThanRaftsComesBack(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	h := w.leader()
	w.kill(h)
	h.lines = nil
	w.heal(h)
	w.demandProgress()
	w.demandNoPauseOver(mostPause)
}

func TestALoneMemberHoldsARollCallAtEachStart(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 1)
	h := w.leader()
	w.kill(h)
	w.heal(h)
	if w.demandProgress(); w.seen["founding"] != 1 {
		t.Errorf("%v", w.seen)
	}
}

func TestAMemberThatIsLeavingCanLeadItsOwnRemoval(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 2)
	stays := w.leader()
	goes := w.others(stays, 1)[0]
	w.copiesNothing = true
	must.Pass(t, stays.process.member.Remove(goes.name))
	w.run(time.Second)
	stays.process.member.handOver()
	w.await("new leader", strayPatience, func() bool { return w.leader() == goes })
	w.copiesNothing = false
	w.await("removal", 2*strayPatience, func() bool { return goes.process.member.Status().Role == Removed })
	w.demandProgress()
}

func TestNothingCommitsUntilAMajorityHasSavedIt(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	followers := w.others(w.leader(), 2)
	followers[0].hung, followers[1].hung = true, true
	w.run(time.Second)
	length := w.length
	if w.run(3 * time.Second); w.length > length {
		t.Fatalf("%d lines were committed on one disk", w.length-length)
	}
	w.heal(followers[0])
	w.heal(followers[1])
	w.demandProgress()
}

func TestRollingRebootsPacedByReadinessNeedNoNewGroup(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	for h := range 6 {
		rebooted := w.leader()
		if h%2 == 0 {
			rebooted = w.others(rebooted, 1)[0]
		}
		w.cutPower(rebooted)
		w.heal(rebooted)
		w.await("readiness", strayPatience, func() bool { return rebooted.process.member.Status().Waiting == "" })
	}
	w.demandProgress()
	w.demandNoPauseOver(mostPause)
}

func TestACopyOfAHomeThatRunsElsewhereDisturbsNobody(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	original := w.leader()
	// It can send, but all that is sent to its name goes to the original.
	twin := &host{name: original.name, roster: original.roster, disks: original.backups[0]}
	// Whichever speaks last before a hello would get its echo, so the copy tries several moments.
	for range 8 {
		w.kill(twin)
		w.run(helloEvery / 8)
		w.start(twin)
		for range 2 * helloLife / helloEvery {
			if w.run(helloEvery); !w.isWhole() || w.leader() != original {
				w.failf("the copy has upset the group")
			}
		}
	}
	w.demandNoPauseOver(mostPause)
}

func TestASingleAnchorGoesByTheLogThatItFinds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	w.demandProgress()
	h := w.leader()
	w.kill(h)
	// An operator copies a backup over the data folder, and so leaves Raft's log in place.
	restored := []line{{Value: 7}}
	h.lines, h.old = restored, true
	w.heal(h)
	if w.demandProgress(); h.process.toy.lines[0] != restored[0] {
		t.Error("Raft's log has overwritten the backup")
	}
}

func TestAMemberIsAddedAgainBeforeItsRemovalHasEnded(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	leader := w.leader().process.member
	h := w.others(w.leader(), 1)[0]
	w.copiesNothing = true
	must.Pass(t, leader.Remove(h.name))
	w.run(time.Second)
	must.Pass(t, leader.Add(h.name, w.urlOf(h)))
	w.run(time.Second)
	w.copiesNothing = false
	w.demandProgress()
}

// No more than two of five are ever out, but by its own lineup the sleeper sees three tickets given up.
func TestAMemberThatMissedASwapOfTicketsDoesNotGiveTheGroupUp(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 5)
	leader := w.leader()
	others := w.others(leader, 3)
	sleeper, swapped, rebooted := others[0], others[1], others[2]
	sleeper.frozen, sleeper.deaf = true, true
	w.cutPower(swapped)
	w.heal(swapped)
	w.run(3 * time.Second)
	for _, h := range []*host{leader, rebooted} {
		w.cutPower(h)
		w.heal(h)
	}
	w.heal(sleeper)
	w.demandProgress()
	w.demandNoPauseOver(2500 * time.Millisecond) // the election needs the sleeper, which has only just woken
}

// The sleeper still needs a majority of the tickets from before the swap, of which three have been given up.
func TestAMemberThatMissedTheEndOfASwapDoesNotGiveTheGroupUp(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 5)
	leader := w.leader()
	others := w.others(leader, 3)
	sleeper, swapped, rebooted := others[0], others[1], others[2]
	w.cutPower(swapped)
	w.heal(swapped)
	for end := w.now.Add(5 * time.Second); len(sleeper.process.member.lineup.Outgoing) == 0; w.run(time.Millisecond) {
		if w.now.After(end) {
			w.failf("the swap never began")
		}
	}
	sleeper.deaf = true
	w.run(3 * time.Second)
	for _, h := range []*host{leader, rebooted} {
		w.cutPower(h)
		w.heal(h)
	}
	w.run(300 * time.Millisecond) // what the leader sent is lost too
	sleeper.deaf = false
	w.demandProgress()
	w.demandNoPauseOver(3 * time.Second)
}

// It got its ticket when it was alone and had no URL, and must still vote on the end of its own removal.
func TestTheMemberThatAGroupGrewFromIsRemoved(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 1)
	w.add(0)
	w.add(1)
	first, second := w.hosts[0], w.hosts[1]
	first.process.member.handOver()
	w.run(strayPatience)
	w.copiesNothing = true
	must.Pass(t, second.process.member.Remove(first.name))
	w.run(time.Second)
	w.copiesNothing = false
	w.demandProgress()
	w.demandNoPauseOver(mostPause)
}

func TestAReadOutlastsTheLastOtherVoter(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 2)
	stays := w.leader()
	w.remove(w.others(stays, 1)[0])
	if w.run(strayPatience); len(stays.process.toy.reads) > 1 {
		t.Errorf("%d reads wait", len(stays.process.toy.reads))
	}
}

func TestASeatThatHasMovedIsNotSaidToVoteByItsOldProcess(t *testing.T) {
	t.Parallel()
	w := steadyWorld(t, 1, 3)
	leader, moved := w.leader().process.member, w.others(w.leader(), 1)[0]
	const url = "http://elsewhere:1"
	must.Pass(t, leader.Add(moved.name, url))
	w.await("new URL", strayPatience, func() bool { return leader.known.Seat(moved.name).URL == url })
	for range 2 * helloLife / TickEvery {
		if w.run(TickEvery); slices.ContainsFunc(leader.Status().Members, func(m MemberStatus) bool { return m.URL == url && m.Role.Votes() }) {
			w.failf("a member is said to vote where none runs")
		}
	}
}
