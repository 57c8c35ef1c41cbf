package service

import (
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/attendance"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/release"
)

// attendanceEvery spares the leader a walk through the set at each poll.
const attendanceEvery = 250 * time.Millisecond

// suspending is the leader's attendance, and its last decision.
type suspending struct {
	*member
	attendance.Register
	decided, warned time.Time
	stuck           string
}

func (s *suspending) noteAttendance(h *remote.Holding) {
	if s.state.Stage.Signs() {
		s.Hear(s.clock.Steady(), s.now(), s.authority.Log(), attendance.Poll{Key: h.Reader, Entries: h.Len, Saved: SavedBy(h).Synced, Able: h.Able})
	}
}

// draftSuspension returns a new list of the suspended, a rescue, or nil. An anchor that signs alone has heard no roll call, and
// so can't tell the dead from those that have gone on without it.
func (s *suspending) draftSuspension() *authority.Change {
	a := s.authority
	if s.state.Stage != Signing || !a.Log().Allows(release.Suspensions) || !a.MayFork() || s.clock.since(s.decided) < attendanceEvery {
		return nil
	}
	step := s.Decide(s.clock.Steady(), s.now(), a.Log())
	s.decided, s.stuck = s.clock.Steady(), step.Stuck
	switch {
	case step.Lists:
		s.decided = time.Time{} // a rescue may follow
		s.tellListing(step.List)
		return a.Stakes.DraftSuspensions(s.now(), step.List)
	case step.Rescues:
		s.log.Warn("the chain stands still for want of a quorum, so the anchor resets it", "suspended", len(a.Log().Suspended()))
		return a.Draft(s.now(), anchor.Rescue())
	case s.stuck != "" && s.clock.since(s.warned) > time.Minute:
		s.warned = s.clock.Steady()
		s.log.Warn("the anchor can't rescue the chain", "cause", s.stuck)
	}
	return nil
}

func (s *suspending) tellListing(list anchor.Suspensions) {
	log := s.authority.Log()
	before := log.SuspendedAt(log.Registrations())
	for _, listed := range list {
		if !before.Has(listed.Key) {
			s.log.Warn("suspending a validator", "key", listed.Key, "cause", listed.Cause)
		}
	}
	for _, listed := range before {
		if !list.Has(listed.Key) {
			s.log.Info("ending a suspension", "key", listed.Key)
		}
	}
}

// stuck says why a chain with no quorum is not rescued, or returns "".
func (m *member) stuck() string {
	if m.turn == nil || m.state.Stage != Signing || m.isClosed() {
		return ""
	}
	return m.turn.suspending.stuck
}

// lacksWitnesses holds back all that rests on the set of a rescue, or of a reset that changed the list.
func (s *suspending) lacksWitnesses() bool {
	return s.state.Stage != Alone && !s.Witnessed(s.authority.Log())
}
