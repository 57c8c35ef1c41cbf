package groupmodel

import "cmp"

// The steps of one Raft group. An election is one step, and so is taking a leader's log. A commit is a step of its
// own, so a deposed leader may make one at any later time. A restart needs no step: it only takes a member's ticket,
// and a member that has one need never use it.

// config is what a member goes by. A new group's holds from its first entry on.
func (s *search) config(m *member) *node {
	for r := m.log; r != m.committed; r = s.at(r).parent {
		if s.at(r).kind == founded {
			return s.at(r)
		}
	}
	return s.at(m.committed)
}

func (s *search) propose(m *member, e entry) {
	if e.group, e.term = m.group, m.term; s.followersPublish {
		e.author = m.seat
	}
	m.log = s.append(m.log, e)
}

func (m *member) follow() { m.leads, m.acked = false, [maxSeats]uint8{} }

func compareGroups(a, b groupID) int {
	return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.nonce, b.nonce))
}

func (s *search) elect(st *state, seat int) {
	c := &st.members[seat]
	config, last := s.config(c), s.at(c.log)
	if st.used.elections == s.budget.elections || c.ticket == 0 || last.group != c.group || config.voters[seat] != c.ticket {
		return
	}
	var willing, ranThroughout set
	for i := range s.machines {
		m := &st.members[i]
		theirs := s.at(m.log)
		ahead := theirs.group == c.group && cmp.Or(cmp.Compare(theirs.term, last.term), cmp.Compare(theirs.length, last.length)) > 0
		if m.group == c.group && m.ticket != 0 && m.ticket == config.voters[i] && !ahead {
			willing = willing.with(i)
		}
		if !m.old {
			ranThroughout = ranThroughout.with(i)
		}
	}
	for voters := range subsets(willing, seat) {
		if !voters.isMajorityOf(config.quorumOf) || (s.world.flaw == trustsOneThatRan && voters&ranThroughout == 0) {
			continue
		}
		next, term := *st, uint8(0)
		for i := range each(voters) {
			term = max(term, st.members[i].term+1)
		}
		for i := range each(voters) {
			next.members[i].term = term
			next.members[i].follow()
		}
		next.members[seat].leads = true
		next.used.elections++
		s.propose(&next.members[seat], entry{kind: elected})
		s.reach(&next, step{"is elected by", seat, voters})
	}
}

func (s *search) replicate(st *state, leader, seat int) {
	l, m := &st.members[leader], &st.members[seat]
	if seat == leader || m.group != l.group || m.ticket == 0 || m.ticket != s.config(l).voters[seat] || m.term > l.term {
		return
	}
	next := *st
	s.take(&next, seat, l, l.log)
	next.members[leader].acked[seat] = s.at(l.log).length
	s.reach(&next, step{"sends its log to", leader, set(0).with(seat)})
}

func (s *search) take(st *state, seat int, from *member, log ref) {
	m := &st.members[seat]
	if !s.extends(log, m.committed) || s.at(m.log).group != from.group {
		m.committed = from.committed
	}
	m.log, m.committed, m.term = log, s.longer(m.committed, from.committed), from.term
	m.old = m.old && st.stale.has(int(from.group.nonce))
	m.follow()
}

func (s *search) commit(st *state, leader int) {
	l := &st.members[leader]
	config := s.config(l)
	for r := l.log; r != l.committed && s.at(r).group == l.group && s.at(r).term == l.term; r = s.at(r).parent {
		holders := set(0).with(leader)
		for i, length := range l.acked {
			if length >= s.at(r).length {
				holders = holders.with(i)
			}
		}
		if !holders.isMajorityOf(config.quorumOf) {
			continue
		}
		next, applied := *st, s.at(r)
		m := &next.members[leader]
		m.committed = r
		for i := range m.acked {
			if m.acked[i] <= applied.length || applied.voters[i] != config.voters[i] {
				m.acked[i] = 0
			}
		}
		if applied.config.version > next.newest.version {
			next.newest = applied.config
		}
		if applied.voters[leader] != m.ticket {
			m.ticket = 0
			m.follow()
		}
		if applied.signed != s.at(l.committed).signed && applied.signed != applied.returned {
			s.judgeSigned(&next, l.group, applied.signed)
		}
		s.reach(&next, step{"commits with", leader, holders})
		return
	}
}

func (s *search) isSettled(l *member) bool {
	applied := s.at(l.committed)
	for r := l.log; r != l.committed; r = s.at(r).parent {
		if s.at(r).kind != command {
			return false
		}
	}
	return applied.group == l.group && applied.term == l.term
}

func (s *search) command(st *state, leader int) {
	if st.used.commands == s.budget.commands || s.at(st.members[leader].log).calling {
		return
	}
	next := *st
	next.used.commands++
	s.propose(&next.members[leader], entry{kind: command, serial: next.used.commands})
	s.reach(&next, step{"proposes a command", leader, 0})
}

// publish has a follower commit its newest entry, with no word from a leader that may be long gone. It makes a majority
// with that leader if any one other voter would, since all have one vote. It leaves a change of voters to the leader.
func (s *search) publish(st *state, seat int) {
	m := &st.members[seat]
	config, last := s.config(m), s.at(m.log)
	if !s.followersPublish || m.leads || m.log == m.committed || last.group != m.group || last.term != m.term ||
		m.ticket == 0 || config.voters[seat] != m.ticket || !config.quorumOf.has(int(last.author)) || int(last.author) == seat {
		return
	}
	for r := m.log; r != m.committed; r = s.at(r).parent {
		if kind := s.at(r).kind; kind == swapped || kind == reseated || kind == founded {
			return
		}
	}
	holders := set(0).with(seat).with(int(last.author))
	if !holders.isMajorityOf(config.quorumOf) && s.world.flaw != publishesAmongAny {
		return
	}
	next := *st
	if next.members[seat].committed = m.log; last.signed != s.at(m.committed).signed && last.signed != last.returned {
		s.judgeSigned(&next, m.group, last.signed)
	}
	s.reach(&next, step{"publishes with", seat, holders})
}

// loseUnsynced cuts a leader's power while a command that it has sent is not on its disk. No follower is told of such a one by the true rule.
func (s *search) loseUnsynced(st *state, seat int) {
	if l := &st.members[seat]; s.world.flaw == publishesUnsynced && l.leads && l.log != l.committed && s.at(l.log).kind == command {
		next := *st
		next.members[seat].log = s.at(l.log).parent
		next.members[seat].stray(0)
		s.reach(&next, step{"loses power", seat, 0})
	}
}
