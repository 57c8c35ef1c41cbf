package group

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/internal/base/must"
)

// Both mean that a change of the roster may be tried again.
var (
	ErrNotLeader = errors.New("this member does not lead the group")
	ErrBusy      = errors.New("the group is in the middle of another change of its members")
)

// Add gives a new member a seat, in which it votes once it has caught up. For one that has a seat it sets the URL.
// The change is made unless the leader fails first, and Status shows it.
func (m *Member) Add(name, url string) error {
	roster := m.lineup.Roster
	if err := m.mayChange(); err != nil || roster.Seat(name) == (Seat{name, url, roster.Seat(name).Votes}) {
		return err
	}
	return m.changeRoster(roster.with(Seat{name, url, roster.Seat(name).Votes}, m.now))
}

// Remove takes a member's seat, like Add. A leader that is to go hands over first.
func (m *Member) Remove(name string) error {
	if err := m.mayChange(); err != nil || !m.lineup.Roster.Has(name) {
		return err
	}
	next := m.lineup.Roster.without(name, m.now)
	switch votes := m.lineup.holder(name).Voter != 0; {
	case next.voters() == 0:
		return fmt.Errorf("%s is the only member that votes", name)
	case votes && !m.isRosterSettled():
		return ErrBusy
	case !next.IsMajority(func(name string) bool { return m.isCaughtUp(m.lineup.holder(name).Voter) }):
		return fmt.Errorf("without %s, too few of the other members are up for a majority", name)
	case name == m.cfg.Name:
		m.handOver()
		return ErrNotLeader
	}
	return m.changeRoster(next)
}

func (m *Member) mayChange() error {
	switch {
	case m.node == nil || !m.inTurn(m.node.leading.turn):
		return ErrNotLeader
	case m.node.leading.changing > m.lineup.Serial || len(m.lineup.Outgoing) > 0:
		return ErrBusy
	}
	return nil
}

func (m *Member) changeRoster(roster Roster) error {
	if err := roster.Check(); err != nil {
		return err
	}
	next := m.lineup
	next.Roster, next.Holders = roster, slices.Clone(next.Holders)
	for i, h := range next.Holders { // one that loses its seat must be reached at its last URL until it has lost its vote too
		next.Holders[i].URL = cmp.Or(m.lineup.Roster.Seat(h.Name).URL, h.URL)
	}
	m.change(next)
	return nil
}

func (m *Member) change(next lineup) {
	m.node.leading.changing = m.lineup.Serial + 1
	must.Do(m.node.ProposeConfChange(m.lineup.changeTo(next)))
}

// reseat takes the next step that brings Raft's tickets in line with the roster and the members that are there.
func (m *Member) reseat() {
	if m.node.leading.changing > m.lineup.Serial {
		return
	}
	if len(m.lineup.Outgoing) > 0 {
		m.change(m.lineup)
		return
	}
	for _, h := range m.lineup.Holders {
		if next, changed := m.unseat(h); changed {
			m.change(m.lineup.with(next))
			return
		}
	}
	for _, seat := range m.lineup.Roster.Seats {
		h := m.lineup.holder(seat.Name)
		if !seat.Votes && h.Learner != 0 && m.isCaughtUp(h.Learner) && m.isRosterSettled() {
			seat.Votes = true
			must.Do(m.changeRoster(m.lineup.Roster.with(seat, m.now)))
			return
		}
		if next, changed := m.seat(seat, h); changed {
			m.change(m.lineup.with(next))
			return
		}
	}
}

func (m *Member) isRosterCopied() bool { return m.copied >= m.lineup.Roster.Version }

// isRosterSettled allows the next vote to be given or taken. So a roll call never finds a roster that is two votes behind.
func (m *Member) isRosterSettled() bool { return m.isRosterCopied() && m.lineup.followsRoster() }

// unseat drops a ticket of a member that has been removed, even if it has been added again since, or a learner's
// that its member no longer holds.
func (m *Member) unseat(h holder) (next holder, changed bool) {
	removed := !m.lineup.Roster.Has(h.Name)
	switch next = h; {
	case h.Learner != 0 && (removed || !m.mayBeHeld(h.Learner)):
		next.Learner = 0
	case !m.lineup.Roster.Seat(h.Name).Votes && m.isRosterCopied():
		next.Voter = 0
	}
	return next, next != h
}

// seat makes a stray a learner, and a learner a voter. The old ticket goes only in the same step, so a quorum never shrinks.
func (m *Member) seat(seat Seat, h holder) (next holder, changed bool) {
	switch next = h; {
	case seat.Name == m.cfg.Name:
	case h.Learner == 0 && m.isStray(seat.Name) && m.helloOf(seat.Name).Ticket != h.Voter:
		next.URL, next.Learner = seat.URL, m.helloOf(seat.Name).Ticket
	case h.Learner != 0 && seat.Votes && m.isCaughtUp(h.Learner) && (h.Voter != 0 || m.isRosterCopied()):
		m.cfg.Log.Info("a member has caught up, and gets its vote", "member", seat.Name)
		next.Voter, next.Learner = h.Learner, 0
	}
	return next, next != h
}
