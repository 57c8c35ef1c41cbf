package group

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func TestAMemberWithNoDateVouchesForNoClock(t *testing.T) {
	const right, fast, silent chain.Time = 1_800_000_000_000, 1_800_007_200_000, 0
	for _, c := range []struct {
		dates []chain.Time
		agree bool
	}{
		{[]chain.Time{fast, right, silent}, false},
		{[]chain.Time{fast, right, silent, silent, silent}, false},
		{[]chain.Time{right, right, right, fast, silent}, true},
		{[]chain.Time{fast, silent, silent}, false},
	} {
		var members []MemberStatus
		for _, date := range c.dates {
			members = append(members, MemberStatus{Seat: Seat{Votes: true}, Role: Follower, Condition: Condition{Date: date}})
		}
		if got := MostClocksShow(members, c.dates[0]); got != c.agree {
			t.Errorf("%v: got %t", c.dates, got)
		}
	}
}
