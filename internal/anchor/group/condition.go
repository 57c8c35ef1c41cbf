package group

import (
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// clockTolerance is well over the age of a hello that still counts.
const clockTolerance = 10 * time.Second

// A Condition is what a member tells the others of its own machine.
type Condition struct {
	// Date is by the clock that the member would sign with.
	Date chain.Time `json:"date,omitempty"`
	// Damage names an old file of its log that is not whole, and LostBefore is the end of that log's newest gap.
	Damage     string `json:"damage,omitempty"`
	LostBefore uint64 `json:"lost_before,omitempty"`
	// AloneOn is the log that it was started on with the operator's word to do without the validators, or zero.
	AloneOn anchor.Prefix `json:"alone_on,omitzero"`
	// WantsLead says that it still holds that log, and the group lacks a part, which only a leader can hand over.
	WantsLead bool `json:"wants_lead,omitempty"`
	// LostReset is one that its machine has kept, and the group's log may lack.
	LostReset *anchor.KeptReset `json:"lost_reset,omitempty"`
	// LostClosing is the same for the entry that closed the chain.
	LostClosing *anchor.Entry `json:"lost_closing,omitempty"`
	// Reach is the length at which its machine last saw the log, or 0 if that has kept no notes.
	Reach uint64 `json:"reach,omitempty"`
	// OthersReach is the longest that other members have left on its machine. That can show a loss, but not rule one out.
	OthersReach uint64 `json:"others_reach,omitempty"`
	// QuorumTrip is the round trip within which a quorum of validators reaches it, or 0 if it does not know.
	QuorumTrip time.Duration `json:"quorum_trip,omitempty"`
	Upkeep
}

// Upkeep is what a member tells only for its operator's sake.
type Upkeep struct {
	Warnings        []api.MemberWarning `json:"warnings,omitempty"`
	CertificateEnds chain.Time          `json:"certificate_ends,omitempty"`
}

func (m *Member) condition() Condition {
	if m.cfg.Condition == nil {
		return Condition{}
	}
	return m.cfg.Condition()
}

// ClockAheadOf is 0 unless the member has told a date that is too far from this one.
func (c Condition) ClockAheadOf(date chain.Time) time.Duration {
	if ahead := c.Date.Sub(date); c.Date != 0 && ahead.Abs() > clockTolerance {
		return ahead
	}
	return 0
}

// MostClocksShow reports that a majority of the members is in touch, and has about this date.
func MostClocksShow(members []MemberStatus, date chain.Time) bool {
	balance := 0
	for _, m := range members {
		switch {
		case !m.Votes:
		case m.Date == 0 || m.ClockAheadOf(date) != 0:
			balance--
		default:
			balance++
		}
	}
	return balance > 0
}

// yieldIfMistimed passes the lead on if most clocks differ from this member's, and agree with another's.
func (m *Member) yieldIfMistimed() bool {
	own := m.condition().Date
	isFit := func(t ticket) bool {
		h := m.helloUnder(t)
		if h == nil || own == 0 {
			return false
		}
		theirs := h.Condition
		if theirs.ClockAheadOf(own) == 0 || !m.mayInherit(t) {
			return false
		}
		members := m.Status().Members
		return !MostClocksShow(members, own) && MostClocksShow(members, theirs.Date)
	}
	return m.handTo(m.heirAmong(isFit))
}

// yieldIfAsked passes the lead to a member that wants it, unless that one would pass it straight back.
func (m *Member) yieldIfAsked() bool {
	return !m.condition().WantsLead && m.handTo(m.heirAmong(func(t ticket) bool {
		h := m.helloUnder(t)
		return h != nil && h.Condition.WantsLead && m.mayInherit(t) && !h.Health.isSick() && h.Condition.ClockAheadOf(m.condition().Date) == 0
	}))
}
