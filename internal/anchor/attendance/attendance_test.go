package attendance_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/attendance"
)

// A leader has ten validators with equal stakes, and logs each step that its register decides on.
type leader struct {
	*testing.T
	*anchortest.Chain
	attendance.Register
	log   *anchor.Log
	now   time.Time
	stuck string
	// unable poll, and can't vote.
	unable []int
}

func newLeader(t *testing.T) *leader {
	l := &leader{T: t, Chain: anchortest.New(10, 12, time.Hour), now: time.Unix(1_800_000_000, 0)}
	l.log = anchor.NewLog(l.Genesis)
	l.write(anchor.Entry{Epoch: &anchor.Epoch{}})
	l.finalize()
	return l
}

func (l *leader) write(e anchor.Entry) { l.Write(l.log, chain.TimeOf(l.now), l.log.WithForkBlock(e)) }

func (l *leader) finalize() {
	block := l.log.Child(l.log.Checkpoint(), l.log.Registrations())
	if l.log.Checkpoint().Fork < l.log.Fork() {
		block, _ = l.log.ForkBlock(l.log.Fork())
	}
	l.write(anchor.Entry{Proof: &block})
}

func (l *leader) hear(validator int, entries uint64) {
	l.Hear(l.now, chain.TimeOf(l.now), l.log, attendance.Poll{Key: l.Key(validator).Public(), Entries: entries, Saved: entries, Able: !slices.Contains(l.unable, validator)})
}

func (l *leader) decide() {
	step := l.Decide(l.now, chain.TimeOf(l.now), l.log)
	if l.stuck = step.Stuck; step.Lists {
		l.write(step.List.Entry())
		l.write(anchor.Entry{Registration: &chain.Registration{}})
	} else if step.Rescues {
		l.write(anchor.Rescue())
	}
}

// halted has the validators from first to last poll each second, while nothing becomes final.
func (l *leader) halted(lasts time.Duration, first, last int) {
	for end := l.now.Add(lasts); l.now.Before(end); {
		l.now = l.now.Add(time.Second)
		for i := first; i <= last; i++ {
			l.hear(i, l.log.Len())
		}
		l.decide()
	}
}

// running makes a block final in each of those seconds.
func (l *leader) running(lasts time.Duration, first, last int) {
	for range lasts / time.Second {
		l.finalize()
		l.halted(time.Second, first, last)
	}
}

func (l *leader) want(fork chain.Fork, cause anchor.Cause, suspended ...int) {
	l.Helper()
	list := l.log.Suspended()
	if l.log.Fork() != fork || len(list) != len(suspended) || slices.ContainsFunc(suspended, func(i int) bool { return list.Listing(l.Key(i).Public()).Suspended != cause }) {
		l.Fatalf("fork %d lists %v; want fork %d, and %v as %s", l.log.Fork(), list, fork, suspended, cause)
	}
}

func TestAKeyIsSuspendedAndComesBack(t *testing.T) {
	l := newLeader(t)
	l.running(time.Minute, 0, 9)
	l.running(chain.DefaultSuspendAfter-time.Second, 1, 9)
	l.want(0, "")
	l.running(time.Second, 1, 9)
	l.want(0, anchor.Silent, 0)
	for range 3 { // it keeps crashing
		l.running(attendance.ReturnAfter-time.Second, 0, 9)
		l.running(10*time.Second, 1, 9)
	}
	l.want(0, anchor.Silent, 0)
	l.running(attendance.ReturnAfter+time.Second, 0, 9)
	l.want(0, "")

	l.unable = []int{4}
	l.running(chain.DefaultSuspendAfter, 0, 9)
	l.want(0, anchor.Unable, 4)
}

func TestAJoinersSilenceCountsFromItsRegistration(t *testing.T) {
	l := newLeader(t)
	l.running(2*chain.DefaultSuspendAfter, 0, 9)
	l.write(anchor.Entry{Registration: new(l.Registration(10, 100, 0))})
	l.running(chain.DefaultSuspendAfter, 0, 9)
	l.want(0, "")
	l.running(time.Second, 0, 9)
	l.want(0, anchor.Silent, 10)
}

func TestASteadyOutageCostsOneReset(t *testing.T) {
	l := newLeader(t)
	l.running(time.Minute, 0, 9)
	l.halted(attendance.RescueAfter-time.Second, 0, 4)
	l.want(0, "")
	l.halted(time.Hour, 0, 4)
	l.want(1, anchor.Lost, 5, 6, 7, 8, 9)
}

func TestAChainThatStandsStillGetsAListOnlyIfThatHelps(t *testing.T) {
	l := newLeader(t)
	l.halted(time.Hour, 1, 9)
	l.want(0, "")

	l = newLeader(t)
	l.unable = []int{0, 1, 2, 3}
	l.halted(attendance.RescueUnableAfter-time.Second, 0, 9)
	l.want(0, "")
	l.halted(3*time.Second, 0, 9)
	l.want(1, anchor.Unable, 0, 1, 2, 3)
}

func TestARescueSeatsNoKeyThatCannotVote(t *testing.T) {
	for name, unable := range map[string][]int{"the rest are able": {0, 1, 2}, "the rest hear too few to say so": {0, 1, 2, 3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t)
			l.unable = []int{0, 1, 2}
			l.running(chain.DefaultSuspendAfter+time.Minute, 0, 9)
			l.unable = unable
			l.halted(attendance.RescueAfter+3*time.Second, 0, 6)
			if set := l.log.SetAt(l.log.Required()); l.log.Fork() != 1 || len(set.Voters()) != 4 {
				t.Fatalf("fork %d lists %v", l.log.Fork(), l.log.Suspended())
			}
		})
	}
}

// A list that spares the key with the hung disk would leave no quorum.
func TestARescueListsAKeyThatPollsIfTheAbleNeedThat(t *testing.T) {
	l := newLeader(t)
	l.running(time.Minute, 0, 9)
	l.unable = []int{0, 1}
	l.halted(attendance.RescueAfter+3*time.Second, 0, 5)
	if l.log.Fork() != 1 || len(l.log.Suspended()) != 6 {
		t.Fatalf("fork %d lists %v", l.log.Fork(), l.log.Suspended())
	}
}

func TestTheAnchorSaysWhyItCannotRescueThoseWhoPoll(t *testing.T) {
	l := newLeader(t)
	l.running(time.Minute, 0, 9)
	l.unable = []int{0, 1, 2, 3, 4, 5, 6}
	l.halted(time.Hour, 0, 9)
	if l.want(0, ""); !strings.Contains(l.stuck, "a quorum polls") {
		t.Fatalf("the anchor says %q", l.stuck)
	}
}

func TestFoundersMayStartAtAnyTime(t *testing.T) {
	l := newLeader(t)
	l.log = anchor.NewLog(l.Genesis)
	l.write(anchor.Entry{Epoch: &anchor.Epoch{}})
	l.halted(time.Hour, 0, 4)
	l.want(0, "")
}

func TestALeaderThatWasFrozenFindsNobodySilent(t *testing.T) {
	l := newLeader(t)
	l.running(time.Minute, 0, 9)
	l.now = l.now.Add(time.Hour)
	l.halted(attendance.RescueAfter, 0, 4)
	l.want(0, "")
}

func TestAReplayedPollKeepsNoKeyAlive(t *testing.T) {
	l := newLeader(t)
	old := l.log.Len()
	for range chain.DefaultSuspendAfter/time.Second + 62 {
		l.hear(0, old)
		l.running(time.Second, 1, 9)
	}
	l.want(0, anchor.Silent, 0)
}

func TestANewLeaderFinishesARescue(t *testing.T) {
	l := newLeader(t)
	for len(l.log.Suspended()) == 0 {
		l.halted(time.Second, 0, 4)
	}
	l.Register = attendance.Register{}
	l.halted(time.Minute, 0, 4)
	if l.want(1, anchor.Lost, 5, 6, 7, 8, 9); l.log.Registrations() != 1 {
		t.Fatal("the list was posted again")
	}
}

// Half is suspended, and the other half goes on with a restored anchor. The first half then comes back to this one.
func TestNoRescueHandsTheChainToThoseWhoWereSuspended(t *testing.T) {
	l := newLeader(t)
	l.halted(time.Minute, 0, 4)
	l.finalize()
	l.halted(time.Minute, 0, -1)
	l.halted(time.Hour, 5, 9)
	if l.want(1, anchor.Lost, 5, 6, 7, 8, 9); !strings.Contains(l.stuck, "restored anchor") {
		t.Fatalf("the anchor says %q", l.stuck)
	}
}

// The last two of the voters leave for a restored anchor just before the rescue, and so still count as polling.
func TestARescueIsFinalOnlyOnceWitnessesHaveSavedIt(t *testing.T) {
	l := newLeader(t)
	l.halted(time.Minute, 0, 4)
	l.finalize()
	l.halted(attendance.RescueAfter-time.Second, 3, 9)
	l.halted(5*time.Second, 5, 9)
	if l.want(2, anchor.Lost, 0, 1, 2); l.Witnessed(l.log) {
		t.Fatal("two anchors can make blocks final")
	}
	if l.halted(time.Second, 3, 9); !l.Witnessed(l.log) {
		t.Fatal("the witnesses are not counted")
	}
}

func TestSuspendedLiarsBringNoStormOfResets(t *testing.T) {
	l := newLeader(t)
	l.running(chain.DefaultSuspendAfter+time.Minute, 0, 6)
	l.want(0, anchor.Silent, 7, 8, 9)
	l.unable = []int{7, 8, 9}
	for last := 7; last <= 9; last++ {
		l.halted(time.Minute, 0, last)
	}
	l.want(1, anchor.Silent, 8, 9)
	l.halted(chain.DefaultSuspendAfter, 0, 9)
	l.want(2, "")
}

func (l *leader) accuse(validators ...int) {
	for _, i := range validators {
		l.write(anchor.Evidence(&chain.Equivocation{Validator: l.Key(i).Public()}))
	}
}

func TestAKeyThatSignedTwiceStaysSuspended(t *testing.T) {
	l := newLeader(t)
	l.accuse(0, 1)
	l.running(time.Hour, 0, 9)
	l.want(0, anchor.SignedTwice, 0, 1)
	l.halted(time.Hour, 0, 9)
	l.want(0, anchor.SignedTwice, 0, 1)
	l.halted(time.Minute, 0, 6)
	if list := l.log.Suspended(); l.log.Fork() != 1 || len(list) != 5 {
		t.Fatalf("fork %d lists %v", l.log.Fork(), list)
	}
}

func TestAChainThatNeedsKeysThatSignedTwiceGoesOnWithThem(t *testing.T) {
	l := newLeader(t)
	l.accuse(0, 1)
	l.running(time.Minute, 0, 9)
	l.halted(time.Minute, 0, 4)
	l.want(1, anchor.Lost, 5, 6, 7, 8, 9)
}

// A second history can make every honest key sign twice.
func TestEvidenceAgainstEveryKeyStopsNothing(t *testing.T) {
	l := newLeader(t)
	l.accuse(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	l.running(chain.DefaultSuspendAfter+time.Second, 1, 9)
	l.want(0, anchor.Silent, 0)
	l.halted(time.Minute, 1, 5)
	if list := l.log.Suspended(); l.log.Fork() != 1 || len(list) != 5 {
		t.Fatalf("fork %d lists %v", l.log.Fork(), list)
	}
}
