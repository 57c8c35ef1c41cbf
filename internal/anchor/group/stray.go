package group

import (
	"cmp"
	"time"
)

// strayPatience is how long a majority waits for the rest, whose disks may be the only ones that are not old.
const strayPatience = 5 * time.Second

// A survey is what the Machine holds.
type survey struct {
	state  []byte
	length uint64
	// lacksBase means that Raft's log is of no use, since the Machine's log ends before it begins.
	lacksBase bool
}

func surveyOf(machine Machine, b base) survey {
	return survey{state: machine.State(), length: machine.Length(), lacksBase: b.Index > 0 && machine.Want(b.State) != nil}
}

func (m *Member) surveyed(s survey) {
	if m.survey = s; s.lacksBase {
		m.cfg.Log.Warn("the anchor's log is older than the group's, so this member goes on as if it had none of the group's")
		m.log = &raftLog{}
	}
	m.enter(stray)
}

func (m *Member) rank() rank {
	last := m.log.last()
	return rank{Roster: m.log.newest().Version, Group: m.log.Group, Term: m.log.termAt(last), Index: last, Length: m.survey.length}
}

// pending is the known roster, or a newer one that this member's log holds and that may be committed.
func (m *Member) pending() Roster { return newer(m.known, m.log.newest()) }

func (m *Member) mayFound() bool {
	return m.known.Seat(m.cfg.Name).Votes || m.pending().Seat(m.cfg.Name).Votes
}

// seekGroup binds a stray's ticket to the first group that it can have.
func (m *Member) seekGroup() {
	for name, h := range m.hellos {
		switch {
		case h.Lineup == nil || h.Lineup.nameOf(m.ticket) != m.cfg.Name:
		case h.Leader == name && h.Lineup.holder(m.cfg.Name).Learner == m.ticket:
			m.cfg.Log.Info("joining the group as a learner", "leader", name)
			m.group, m.lineup = h.Group, *h.Lineup
			m.startRaft(&raftLog{})
			return
		case h.Phase == calling && m.mayAccept(h):
			m.cfg.Log.Info("agreeing to a new group", "founder", name)
			m.group, m.lineup, m.founder, m.promised = h.Group, *h.Lineup, h.Ticket, h.Group.Number
			m.enter(promising)
			m.write(Write{}) // saves the promise
			return
		}
	}
	if m.mayCall() {
		m.call()
	}
}

func (m *Member) mayAccept(call *hello) bool {
	return call.Group.Number > m.promised && call.Known.Version == m.known.Version && m.rank().compare(call.Rank, m.known) <= 0
}

func (m *Member) isStray(name string) bool {
	return name == m.cfg.Name || (m.isInTouch(name) && m.helloOf(name).Phase == stray)
}

// mayCall is the rule for a new group. A majority of strays has given up its tickets, so the old group can commit
// nothing more, and one of them saved each entry that it did commit. Unless that disk is old, the best log has them all.
func (m *Member) mayCall() bool {
	pending := m.pending()
	if !m.mayFound() || m.health().isHung() || !m.known.IsMajority(m.isStray) || !pending.IsMajority(m.isStray) {
		return false
	}
	own := m.rank()
	for name, h := range m.hellos {
		isBetter := cmp.Or(h.Rank.compare(own, m.known), cmp.Compare(m.cfg.Name, name)) > 0
		if h.Leader != "" || (h.MayFound && isBetter) {
			return false
		}
	}
	return pending.count(m.isStray) == pending.voters() || m.isStuck()
}

func (m *Member) call() {
	roster := m.pending()
	if !roster.Seat(m.cfg.Name).Votes { // its removal may be committed, so the roster that undoes it must be newer
		roster = Roster{Version: after(roster.Version, m.now), Seats: m.known.Seats}
	}
	m.lineup = lineup{Roster: roster}
	number := max(m.promised, m.log.Group.Number)
	for _, h := range m.hellos {
		number = max(number, h.Promised, h.Rank.Group.Number)
	}
	for _, seat := range roster.Seats {
		if seat.Votes {
			m.lineup = m.lineup.with(holder{Name: seat.Name, URL: seat.URL, Voter: m.ticketFor(seat.Name)})
		}
	}
	// A stray whose vote is in doubt still has to promise. It gets no place, and so leaves again.
	m.called = map[string]ticket{}
	for name, h := range m.hellos {
		if h.Phase == stray && (m.known.Seat(name).Votes || m.pending().Seat(name).Votes) {
			m.called[name] = h.Ticket
			if !roster.Seat(name).Votes {
				m.lineup = m.lineup.with(holder{Name: name, URL: m.urlOf(name), Learner: h.Ticket})
			}
		}
	}
	m.group = ID{Number: after(number, m.now), Nonce: m.draw()}
	m.promised = m.group.Number
	m.enter(calling)
}

// ticketFor gives an absent member a ticket that nobody holds, so that its seat still counts in the size of a quorum.
func (m *Member) ticketFor(name string) ticket {
	switch {
	case name == m.cfg.Name:
		return m.ticket
	case m.isStray(name):
		return m.helloOf(name).Ticket
	}
	return m.draw()
}

// countPromises founds the group once all who were called have saved their promise.
func (m *Member) countPromises() {
	for name, t := range m.called {
		if h := m.helloOf(name); h == nil || h.Ticket != t || h.Group != m.group || h.Phase != joining {
			return
		}
	}
	committed, unsure := m.log.split()
	task := applyTask{restore: true, from: m.log.Base.State, begin: new(m.group), unsure: commandsOf(unsure)}
	if m.log.isEmpty() {
		task.from = m.survey.state
	}
	task.commands = commandsOf(committed)
	task.reaches = base{Index: foundingIndex, Term: foundingIndex, Lineup: m.lineup, Agreed: m.known}
	m.enter(founding)
	m.do(task)
}

func commandsOf(entries []entry) (commands [][]byte) {
	for _, e := range entries {
		if len(e.Command) > 0 {
			commands = append(commands, e.Command)
		}
	}
	return commands
}

// found replaces the log with the new group's first base, which holds all that the log did.
func (m *Member) found(first base) {
	if len(m.lineup.Holders) > 1 {
		m.cfg.Log.Warn("founding a new group, since too few members have kept their votes", "members", len(m.called)+1, "of", m.lineup.Roster.voters())
	}
	m.log = &raftLog{
		Group: m.group, Hard: hardState{Term: first.Term, Commit: first.Index}, Base: first,
		Unshared: m.log.isEmpty() && len(m.lineup.Roster.Seats) == 1,
	}
	m.write(Write{Whole: new(*m.log)})
	m.startRaft(m.log)
}
