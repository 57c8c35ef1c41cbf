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
		if time.Sleep(time.Nanosecond); leader.Spend(challenge) {
			t.Error("an old challenge is taken")
		}
	})
}
