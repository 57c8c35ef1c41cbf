package signedcall

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestAChallengeCannotBeChangedOrKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := NewChallenges()
		challenge := leader.Next().Bytes
		for i := range challenge {
			changed := bytes.Clone(challenge)
			if changed[i]++; leader.IsFresh(changed) || leader.IsFresh(challenge[:i]) {
				t.Errorf("a challenge that is changed or cut at byte %d is taken", i)
			}
		}
		if time.Sleep(ChallengeLife - 1); !leader.IsFresh(challenge) || NewChallenges().IsFresh(challenge) {
			t.Error("a challenge must be good at its own leader, and only there")
		}
		if time.Sleep(time.Nanosecond); leader.Spend(challenge, "rules") {
			t.Error("an old challenge is taken")
		}
	})
}

func TestACallSpendsOnlyTheChallengesOfItsSubject(t *testing.T) {
	leader := NewChallenges()
	distant := leader.Next().Bytes
	if !leader.Spend(leader.Next().Bytes, "a key") || leader.Spend(distant, "a key") || !leader.Spend(distant, "rules") || leader.Spend(distant, "rules") {
		t.Error("a challenge must be good once for each subject that no later call has touched")
	}
}
