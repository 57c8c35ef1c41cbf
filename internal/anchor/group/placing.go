package group

import "time"

const (
	// nearerBy is the least gain for which the lead moves, in round trips. A block's wait falls by half as much.
	nearerBy = 40 * time.Millisecond
	// nearerFor is how long that must have held. It doubles with each move from this member, since a move costs about three round trips.
	nearerFor = 30 * time.Second
	// mostMoves stops the doubling at about a day.
	mostMoves = 11
)

// remoteness is twice the way from a quorum of validators to a member, and on to the farthest member. It is 0 if that is not known.
func remoteness(c Condition, h health) time.Duration {
	if c.QuorumTrip == 0 {
		return 0
	}
	return c.QuorumTrip + h.Span
}

// yieldIfRemote passes the lead to a member that would make blocks final much sooner.
func (m *Member) yieldIfRemote() bool {
	own := m.condition()
	best, least := ticket(0), remoteness(own, m.health())-nearerBy
	for _, t := range m.lineup.voters() {
		h := m.helloUnder(t)
		if h == nil || t == m.ticket {
			continue
		}
		theirs := remoteness(h.Condition, h.Health)
		isWell := !h.Health.isSick() && h.Condition.ClockAheadOf(own.Date) == 0 && h.Condition.Damage == "" && h.Condition.LostBefore <= own.LostBefore
		if 0 < theirs && theirs < least && isWell && m.mayInherit(t) {
			best, least = t, theirs
		}
	}
	l := &m.node.leading
	if best != l.nearer {
		l.nearer, l.nearerSince = best, m.now
	}
	if best == 0 || m.now.Sub(l.nearerSince) < nearerFor<<m.moves {
		return false
	}
	m.moves = min(m.moves+1, mostMoves)
	m.cfg.Log.Info("another member is nearer to the validators", "member", m.lineup.nameOf(best))
	return m.handTo(best)
}
