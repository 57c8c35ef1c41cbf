package group

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// A Role is what a member is doing.
type Role string

// The roles, in the order in which a new member takes them.
const (
	// Stray belongs to no group, as after a reboot, and Joining fetches the log of one.
	Stray   Role = "stray"
	Joining Role = "joining"
	// Learner has the log, and no vote yet.
	Learner  Role = "learner"
	Follower Role = "follower"
	Leader   Role = "leader"
	// Removed has no seat, or none yet.
	Removed Role = "removed"
	// Stalled is how one member shows another whose disk hangs, and Absent one that it does not hear.
	Stalled Role = "stalled"
	Absent  Role = "absent"
)

// Votes reports that a member in this role counts towards a majority.
func (r Role) Votes() bool { return r == Follower || r == Leader }

// Status is the group as one member sees it.
type Status struct {
	Name  string
	Role  Role
	Group ID
	Term  uint64
	// Date is by this member's clock.
	Date chain.Time
	// Heard is the age of the oldest hello that counts, from when the stamp that it echoes was made.
	Heard time.Duration
	// Leader is zero while this member hears none.
	Leader Seat
	Roster Roster
	// Members has a row for each seat.
	Members []MemberStatus
	// Changing means that a member is yet to gain or lose its vote.
	Changing bool
	// Forsaken means that this process has long sought a majority of the roster, and never heard one, as a backup would whose members are gone.
	Forsaken bool
	// Shut means that most other members can open no new connection to this one.
	Shut bool
	// Waiting says what keeps the member from voting under a leader, or is "".
	Waiting string
}

// MemberStatus is one seat, and what its member is doing.
type MemberStatus struct {
	Seat
	Role Role
	// Delay is how long its disk and a round trip to a majority have lately taken.
	Delay time.Duration
	// OtherToken says that its operator's token is not that of the member which is asked.
	OtherToken bool
	// Build is zero for one that is absent.
	Build release.Build
	// Keys are the anchor's that it could sign with.
	Keys []chain.Key
	Condition
}

// Status describes the group.
func (m *Member) Status() Status {
	own := m.hello()
	if m.isOnItsWayOut() { // its callers should look for the next leader
		own.Leader = ""
	}
	s := Status{Name: m.cfg.Name, Role: m.roleOf(m.cfg.Name, &own), Group: m.group, Date: own.Condition.Date, Roster: m.known}
	s.Forsaken, s.Shut = m.isForsaken(), m.isShut(m.cfg.Name)
	if m.node != nil {
		s.Term = m.node.BasicStatus().GetTerm()
		s.Changing = !m.lineup.followsRoster() || len(m.lineup.Outgoing) > 0
	}
	if own.Leader != "" {
		s.Leader = Seat{Name: own.Leader, URL: m.urlOf(own.Leader), Votes: true}
	}
	for _, seat := range m.known.Seats {
		row, h := MemberStatus{Seat: seat, Role: Absent}, m.helloOf(seat.Name)
		if seat.Name == m.cfg.Name {
			h = &own
		} else if h != nil && h.Echo.Age <= m.contacts.peers[seat.Name].moved {
			h = nil
		} else if h != nil {
			s.Heard = max(s.Heard, m.contacts.stampAt(m.now).Age-h.Echo.Age)
		}
		if h != nil {
			row.Role, row.Delay, row.OtherToken = m.roleOf(seat.Name, h), h.Health.delay(), h.Token != own.Token
			row.Build, row.Keys, row.Condition = h.Build, h.Keys, h.Condition
		}
		s.Members = append(s.Members, row)
	}
	if s.Waiting = s.waiting(); s.Waiting == "" && m.node.fetch != nil {
		s.Waiting = "the entries that it has missed"
	}
	return s
}

func (m *Member) roleOf(name string, h *hello) Role {
	switch {
	case h.Health.isHung():
		return Stalled
	case h.Leader == name:
		return Leader
	case h.Phase == seated && h.Votes:
		return Follower
	case !m.known.Has(name):
		return Removed
	case h.Phase == seated:
		return Learner
	case h.Phase == joining:
		return Joining
	}
	return Stray
}

func (s Status) votersInTouch() []MemberStatus {
	return slices.DeleteFunc(slices.Clone(s.Members), func(m MemberStatus) bool { return !m.Votes || m.Role == Absent || m.Role == Stalled })
}

func (s Status) waiting() string {
	there := s.votersInTouch()
	switch {
	case s.Role == Stalled:
		return "its disk, which has stopped answering"
	case len(s.Members) == 0:
		return "an operator to add " + s.Name + " to the group, or for a member that has the group's list to start; if none is left, run 'kestrel group reform'"
	case s.Role == Removed:
		return "an operator to add " + s.Name + " to the group, or to stop it if it was removed"
	case s.Role.Votes() && s.Leader != Seat{}:
		return ""
	case s.Leader != Seat{} || slices.ContainsFunc(s.Members, func(m MemberStatus) bool { return m.Role == Leader }):
		return "its vote, which it gets once it has caught up with the leader"
	case 2*len(there) <= s.Roster.voters():
		return fmt.Sprintf("a majority of the group's members, of which it hears %d of %d, itself included", len(there), s.Roster.voters())
	case s.Role == Stray && len(there) < s.Roster.voters():
		return "the other members, for a few seconds, since their disks may be newer"
	}
	return "the members to choose a leader"
}
