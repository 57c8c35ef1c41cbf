package group

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// clockTolerance is well over the age of a hello that still counts.
const clockTolerance = 10 * time.Second

// A Condition is what a member tells the others of its own machine. One of an earlier release tells nothing.
type Condition struct {
	// Date is by the clock that the member would sign with.
	Date chain.Time `json:"date,omitempty"`
	// Damage names an old file of its log that is not whole, and LostBefore is the end of that log's newest gap.
	Damage     string `json:"damage,omitempty"`
	LostBefore uint64 `json:"lost_before,omitempty"`
	// AloneOn is the log that it was started on with the operator's word to do without the validators, or zero.
	AloneOn anchor.Prefix `json:"alone_on,omitzero"`
}

func (m *Member) condition() Condition {
	if m.cfg.Condition == nil {
		return Condition{}
	}
	return m.cfg.Condition()
}

// MostClocksShow reports that a majority of the members is in touch, and has about this date.
func MostClocksShow(members []MemberStatus, date chain.Time) bool {
	balance := 0
	for _, m := range members {
		switch {
		case !m.Votes:
		case m.Role != Absent && (m.Date == 0 || m.Date.Sub(date).Abs() <= clockTolerance):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// yieldIfMistimed passes the lead on if most clocks differ from this member's, and agree with another's.
func (m *Member) yieldIfMistimed() bool {
	own := m.condition().Date
	isFit := func(t ticket) bool {
		h := m.helloUnder(t)
		if h == nil || h.Condition.Date == 0 || h.Condition.Date.Sub(own).Abs() <= clockTolerance || !m.mayInherit(t) {
			return false
		}
		members := m.Status().Members
		return !MostClocksShow(members, own) && MostClocksShow(members, h.Condition.Date)
	}
	return m.handTo(m.heirAmong(isFit))
}
