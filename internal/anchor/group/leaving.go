package group

import (
	"cmp"
	"time"
)

// leave gives up the ticket. That is always safe, since it is what a restart does.
func (m *Member) leave(why string) {
	m.cfg.Log.Warn("leaving the group, to join again under a new ticket", "because", why)
	if m.node != nil {
		m.endTurn()
	}
	m.stint = stint{ticket: m.draw(), phase: surveying, since: m.now}
	m.do(surveyTask{m.log.Base})
}

// reasonToLeave returns "" while the ticket may still be of use. A group's number is no reason: old disks can form
// a group with a higher one beside a healthy group that they don't know of.
func (m *Member) reasonToLeave() string {
	switch {
	case m.phase == surveying || m.phase == stray:
		return ""
	case m.isLeader() && m.known.Version > m.log.newest().Version:
		return "it was formed from old disks, and a newer roster exists"
	case m.isReplaced():
		return "the group no longer lists this ticket"
	case m.isLed():
		return ""
	case m.hearsOtherGroup():
		return "another group has a leader"
	case m.isAbandoned():
		return "too many members have given up their tickets"
	case m.phase == seated && !m.isStuck():
		return ""
	case m.now.Sub(m.lastLed()) >= m.patienceNow():
		return "it has long had no leader"
	}
	return ""
}

func (m *Member) isReplaced() bool {
	for name, h := range m.hellos {
		if h.Leader == name && h.Group == m.group && h.Lineup.Serial >= m.lineup.Serial && h.Lineup.nameOf(m.ticket) == "" {
			return true
		}
	}
	return false
}

// isLed reports that this member, or another of its group, hears a leader.
func (m *Member) isLed() bool {
	for _, h := range m.hellos {
		if h.Group == m.group && h.Leader != "" {
			return true
		}
	}
	return m.leader() != ""
}

func (m *Member) hearsOtherGroup() bool {
	for name, h := range m.hellos {
		// The old leader of a group that is being replaced takes a moment to notice.
		if h.Leader == name && h.Group != m.group && h.Rank.Roster >= m.known.Version && m.now.Sub(m.lastLed()) > 2*helloLife {
			return true
		}
	}
	return false
}

// isAbandoned reports that the group can never have a leader again, or never be founded.
func (m *Member) isAbandoned() bool {
	if m.phase == calling {
		for _, t := range m.called {
			if !m.mayBeHeld(t) {
				return true
			}
		}
	}
	return (m.founder != 0 && !m.mayBeHeld(m.founder)) || !m.lineup.isQuorum(m.seatMayVote)
}

// seatMayVote also counts a member that may vote under a later ticket, since this one's lineup may be behind.
func (m *Member) seatMayVote(t ticket) bool {
	name := cmp.Or(m.lineup.nameOf(t), m.lineup.incoming())
	h := m.helloOf(name)
	return m.mayBeHeld(t) || (name != m.cfg.Name && (h == nil || (h.Group == m.group && h.Votes)))
}

// mayBeHeld is false once the member at a ticket's seat has shown another, or has bound it to another group.
func (m *Member) mayBeHeld(t ticket) bool {
	name := m.lineup.nameOf(t)
	if name == "" || name == m.cfg.Name {
		return t == m.ticket
	}
	h := m.helloOf(name)
	return h == nil || (h.Ticket == t && (h.Group == m.group || h.Phase == stray))
}

func (m *Member) lastLed() time.Time {
	if m.node != nil && m.node.led.After(m.since) {
		return m.node.led
	}
	return m.since
}

func (m *Member) noteStuck() {
	stuck := m.leader() == "" && m.known.IsMajority(m.isInTouch)
	for _, h := range m.hellos {
		stuck = stuck && h.Leader == ""
	}
	if !stuck {
		m.stuckSince = time.Time{}
	} else if m.stuckSince.IsZero() {
		m.stuckSince = m.now
	}
}

// isStuck reports that a majority has been in touch for long, and that none of it has had a leader.
func (m *Member) isStuck() bool {
	return !m.stuckSince.IsZero() && m.now.Sub(m.stuckSince) >= m.patienceNow()
}

// patienceNow grows with slow disks, since founding a group takes a few writes in a row.
func (m *Member) patienceNow() time.Duration {
	return strayPatience + 4*m.majorityPace(func(h health) time.Duration { return h.Disk })
}
