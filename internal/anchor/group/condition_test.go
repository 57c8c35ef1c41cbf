package group

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

func TestAMemberThatTellsNoDateSettlesNoDisputeOfClocks(t *testing.T) {
	const right, fast, silent chain.Time = 1_800_000_000_000, 1_800_007_200_000, 0
	for _, c := range []struct {
		dates []chain.Time
		agree bool
	}{
		{[]chain.Time{fast, right, silent}, false},
		{[]chain.Time{fast, right, silent, silent, silent}, false},
		{[]chain.Time{right, right, right, fast, silent}, true},
		{[]chain.Time{right, silent, silent}, true},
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

func TestOpenTheOnlyMemberThatTellsADateIsBelieved(t *testing.T) {
	const fast chain.Time = 1_800_007_200_000
	silent := MemberStatus{Seat: Seat{Votes: true}, Role: Follower}
	upgraded := silent
	upgraded.Date = fast
	var wrong error
	if MostClocksShow([]MemberStatus{upgraded, silent, silent}, fast) {
		wrong = errors.New("one clock of three passes for most")
	}
	openbug.Expect(t, wrong)
}
