package groupmodel

import "cmp"

// The rule for old disks: rejoining, changes of roster, and the founding of a new group.

func (st *state) freshTicket() uint8 {
	return 2 + st.used.rejoins + st.used.foundings + st.drawn
}

func (m *member) stray(ticket uint8) {
	m.group, m.term, m.ticket = groupID{}, 0, ticket
	m.follow()
}

// admit has a member lose its ticket, and a leader propose the new one.
func (s *search) admit(st *state, leader, seat int) {
	l := &st.members[leader]
	config := s.at(l.committed)
	if st.used.rejoins == s.budget.rejoins || seat == leader || !config.quorumOf.has(seat) || !s.isSettled(l) {
		return
	}
	next, e := *st, entry{kind: swapped, voting: config.quorumOf, tickets: config.voters}
	e.tickets[seat] = st.freshTicket()
	m := &next.members[seat]
	m.stray(e.tickets[seat])
	if s.world.flaw == learnerEmptiesLog {
		m.log, m.committed = 0, 0
	}
	next.used.rejoins++
	s.propose(&next.members[leader], e)
	s.reach(&next, step{"admits the stray", leader, set(0).with(seat)})
}

// join replaces a stray's log by a snapshot in which its ticket is committed.
func (s *search) join(st *state, leader, seat int) {
	l, m := &st.members[leader], &st.members[seat]
	if m.group != (groupID{}) || m.ticket == 0 || s.at(l.committed).voters[seat] != m.ticket {
		return
	}
	next := *st
	next.members[seat].group, next.members[seat].committed = l.group, l.committed
	s.take(&next, seat, l, l.committed)
	s.reach(&next, step{"gives its snapshot to", leader, set(0).with(seat)})
}

func (s *search) version(st *state, after roster) uint8 {
	if s.stoppedClocks {
		return after.version + 1
	}
	return 1 + st.used.reseatings + st.used.foundings
}

func (s *search) rosterIsHeard(st *state, l *member) bool {
	applied := s.at(l.committed)
	isCopied := !s.withReaders || s.world.flaw == growsUnheard || s.at(st.copied).config.version >= applied.config.version
	return s.isSettled(l) && !applied.calling && isCopied
}

// reseat adds one seat to the roster, or removes one.
func (s *search) reseat(st *state, leader, seat int) {
	l := &st.members[leader]
	applied := s.at(l.committed)
	seats := applied.config.seats
	if st.used.reseatings == s.budget.reseatings || !s.rosterIsHeard(st, l) || applied.quorumOf != seats || seats == 1<<seat {
		return
	}
	next := *st
	next.used.reseatings++
	s.propose(&next.members[leader], entry{kind: reseated, roster: roster{s.version(st, applied.config), seats ^ 1<<seat}})
	s.reach(&next, step{"proposes the roster", leader, seats ^ 1<<seat})
}

// followRoster changes the voters once validators have saved the roster.
func (s *search) followRoster(st *state, leader int) {
	l := &st.members[leader]
	applied := s.at(l.committed)
	if applied.quorumOf == applied.config.seats || !s.rosterIsHeard(st, l) {
		return
	}
	next, e := *st, entry{kind: swapped, voting: applied.config.seats, tickets: applied.voters}
	for seat := range each(applied.quorumOf ^ e.voting) {
		if e.tickets[seat] = 0; e.voting.has(seat) {
			e.tickets[seat] = st.freshTicket()
			next.drawn++
			next.members[seat].stray(e.tickets[seat])
		}
	}
	s.propose(&next.members[leader], e)
	s.reach(&next, step{"proposes the voters", leader, e.voting})
}

func (s *search) rank(a, b ref, known roster) int {
	x, y := s.at(a), s.at(b)
	seats := cmp.Compare(min(x.config.version, known.version)/max(known.version, 1), min(y.config.version, known.version)/max(known.version, 1))
	group, term, length := compareGroups(x.group, y.group), cmp.Compare(x.term, y.term), cmp.Compare(x.length, y.length)
	switch s.world.flaw {
	case ranksByLength:
		return length
	case ranksWithoutGroup:
		return cmp.Or(seats, term, length)
	case ranksWithoutSeats:
		return cmp.Or(group, term, length)
	default:
		return cmp.Or(seats, group, term, length)
	}
}

// mayFound returns the newest committed roster that some members know, and whether one of them may call the rest.
func (s *search) mayFound(st *state, founder int, named set) (known roster, may bool) {
	f := &st.members[founder]
	known = s.at(f.committed).config
	for i := range each(named) {
		applied := s.at(st.members[i].committed)
		for _, r := range []roster{applied.config, s.at(applied.signed).config} {
			if r.version > known.version {
				known = r
			}
		}
	}
	may = known.seats.has(founder) && named.isMajorityOf(known.seats)
	for r := f.log; r != f.committed; r = s.at(r).parent {
		if tail := s.at(r).config; tail.version > known.version {
			may = may && named.isMajorityOf(tail.seats)
		}
	}
	for i := range each(named) {
		may = may && s.rank(st.members[i].log, f.log, known) <= 0
	}
	return known, may
}

// found is a call, its acceptances and the founder's first snapshot. They are one step, since each named log is
// frozen throughout. A founding is cut short when no more steps are taken in its group.
func (s *search) found(st *state, founder int, named set) {
	known, may := s.mayFound(st, founder, named)
	if !may {
		return
	}
	var old set
	var promised uint8
	for i := range each(named) {
		if promised = max(promised, st.members[i].promised); st.members[i].old {
			old = old.with(i)
		}
	}
	// A minority of today's roster may found under an earlier one, and only the validators can stop it.
	stale := s.withReaders && old != 0 && known.version < st.newest.version && 2*(named&st.newest.seats).size() < st.newest.seats.size()
	next := *st
	f := &next.members[founder]
	e := entry{kind: founded, roster: s.at(f.log).config, history: s.at(f.committed).signed}
	if e.roster.version < known.version {
		e.roster = known
	} else if !e.roster.seats.has(founder) {
		e.roster = roster{s.version(st, e.roster), known.seats}
	}
	good := named &^ old
	enough := good.isMajorityOf(known.seats) && good.isMajorityOf(e.roster.seats) && good.isMajorityOf(st.newest.seats)
	if old != 0 && !enough && !s.staleMajorities && !stale {
		return
	}
	next.used.foundings++
	id := groupID{1 + next.used.foundings, firstNonce - next.used.foundings}
	if s.world.flaw == forgetsPromises {
		id.number = s.at(f.log).group.number + 1
	} else if s.stoppedClocks {
		id.number = promised + 1
	}
	for i := range each(named) {
		if e.roster.seats.has(i) {
			e.tickets[i] = st.freshTicket()
		}
		m := &next.members[i]
		m.stray(e.tickets[i])
		m.group, m.term, m.promised = id, 1, id.number
	}
	if stale {
		next.stale = next.stale.with(int(id.nonce))
	}
	f.leads, f.old = true, f.old && stale
	if s.propose(f, e); !s.withReaders || s.world.flaw == skipsTheRollCall {
		s.propose(f, entry{kind: opened, serial: next.used.foundings})
	}
	s.reach(&next, step{"founds a group with", founder, named})
}

// spoil copies a member's disk, wipes it, or puts the copy back.
func (s *search) spoil(st *state, seat int) {
	if s.movesBack || st.used.oldDisks == s.budget.oldDisks {
		return
	}
	lose := func(d disk, what string) {
		next := *st
		m := &next.members[seat]
		if m.disk, m.old = d, true; s.world.flaw != oldDiskVotes {
			m.stray(0)
		}
		m.follow()
		next.used.oldDisks++
		next.backup, next.backupOf = disk{}, 0
		s.reach(&next, step{what, seat, 0})
	}
	switch int(st.backupOf) {
	case 0:
		next := *st
		next.backup, next.backupOf = st.members[seat].disk, uint8(seat+1)
		if s.world.flaw != oldDiskVotes {
			next.backup.group, next.backup.term, next.backup.ticket = groupID{}, 0, 0
		}
		if !s.wipesOnly {
			s.reach(&next, step{"is copied", seat, 0})
		}
		lose(disk{}, "is wiped")
	case seat + 1:
		lose(st.backup, "is put back")
	}
}

// move leaves every home behind on its former machine, or starts some members there again.
func (s *search) move(st *state) {
	if !s.movesBack || st.used.oldDisks == s.budget.oldDisks {
		return
	}
	if st.former == [maxSeats]disk{} {
		next := *st
		for seat := range s.machines {
			next.former[seat] = st.members[seat].disk
		}
		s.reach(&next, step{"is moved with", 0, 1<<s.machines - 1})
		return
	}
	for back := set(1); back < 1<<s.machines; back++ {
		next := *st
		for seat := range each(back) {
			if next.members[seat] = (member{disk: st.former[seat], old: true}); s.world.flaw != trustsAWitness && s.world.flaw != trustsOneThatRan {
				next.members[seat].stray(0)
			}
		}
		next.former = [maxSeats]disk{}
		next.used.oldDisks++
		s.reach(&next, step{"sees the former machines start of", 0, back})
	}
}
