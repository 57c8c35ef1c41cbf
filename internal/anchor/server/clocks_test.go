package server

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
)

func TestTheStatusNamesAMemberWhoseClockIsOff(t *testing.T) {
	status := group.Status{Date: 1_800_000_000_000}
	for _, date := range []chain.Time{status.Date.Add(-2 * time.Second), 0, status.Date.Add(15 * time.Second)} {
		if describeGroup(status).ClocksDiffer() {
			t.Errorf("it blames one of %+v", status.Members)
		}
		status.Members = append(status.Members, group.MemberStatus{Condition: group.Condition{Date: date}})
	}
	if g := describeGroup(status); !g.ClocksDiffer() || g.Members[2].ClockAheadMS != 15_000 {
		t.Errorf("got %+v", g.Members)
	}
}
