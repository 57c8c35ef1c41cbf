package attendance_test

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/openbug"
)

// lacksVoters says so if the validators from first to last are no quorum of the set that the log leads to.
func (l *leader) lacksVoters(first, last int) error {
	able := map[chain.Key]bool{}
	for i := first; i <= last; i++ {
		able[l.Key(i).Public()] = true
	}
	set := l.log.SetAt(l.log.Registrations())
	if stake := set.StakeOf(func(key chain.Key) bool { return able[key] }); !set.IsQuorum(stake) {
		return fmt.Errorf("fork %d suspends %d keys, and those that can vote are no quorum, with a stake of %d in %d", l.log.Fork(), len(l.log.Suspended()), stake, set.Voting())
	}
	return nil
}

// Two keys poll and can't vote. Three others then die, and the five that are left would do.
func TestOpenARescueSeatsKeysThatCannotVote(t *testing.T) {
	l := newLeader(t)
	l.unable = []int{0, 1}
	l.running(chain.DefaultSuspendAfter+time.Minute, 0, 9)
	l.want(0, anchor.Unable, 0, 1)
	l.halted(30*time.Second, 0, 6)
	openbug.Expect(t, l.lacksVoters(2, 6))
}

func TestOpenEndingSuspensionsSeatsKeysThatMustStayOut(t *testing.T) {
	endSuspensions := func(l *leader) {
		id := l.Propose(l.log, chain.TimeOf(l.now), chain.Settings{"suspend_after": "0s"}, 0)
		var approvals []chain.Approval
		for i := range 10 {
			if l.log.Approvers().Has(l.Key(i).Public()) {
				approvals = append(approvals, chain.Approve(id, l.Key(i)))
			}
		}
		l.write(anchor.RuleStep{ID: id, Approvals: approvals}.Entry(anchor.RulesEnacted))
		if l.write(anchor.RuleStep{ID: id}.Entry(anchor.RulesBegun)); l.log.Rules().SuspendAfter != 0 {
			l.Fatal("the change did not begin")
		}
	}
	t.Run("the dead", func(t *testing.T) {
		l := newLeader(t)
		l.halted(time.Minute, 0, 5)
		l.want(1, anchor.Lost, 6, 7, 8, 9)
		l.running(time.Minute, 0, 5)
		endSuspensions(l)
		l.running(time.Minute, 0, 5)
		openbug.Expect(t, l.lacksVoters(0, 5))
	})
	t.Run("one that signed twice", func(t *testing.T) {
		l := newLeader(t)
		l.accuse(0)
		l.running(time.Minute, 0, 9)
		l.want(0, anchor.SignedTwice, 0)
		endSuspensions(l)
		l.running(time.Minute, 0, 9)
		var wrong error
		if key := l.Key(0).Public(); !l.log.Suspended().Has(key) {
			wrong = fmt.Errorf("%s votes again", key)
		}
		openbug.Expect(t, wrong)
	})
}
