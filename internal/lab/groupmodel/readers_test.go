package groupmodel

// The validators: reading, acknowledging, and the roll call.

// read takes what a member has published. A validator serves the group whose roll call it answered last, and one
// that missed a roll call serves the group of the newest start that it has read.
func (s *search) read(st *state, seat, v int) {
	applied, r := s.at(st.members[seat].committed), st.readers[v]
	if applied.calling || !s.extends(applied.signed, r.history) {
		return
	}
	next := *st
	next.readers[v].history = applied.signed
	if applied.group.nonce < r.serves.nonce {
		next.readers[v].serves = applied.group
	}
	s.reach(&next, step{"is read by", seat, set(0).with(v)})
}

// count has a leader take acknowledgements, which name the group that each validator serves.
func (s *search) count(st *state, leader int) {
	l := &st.members[leader]
	applied := s.at(l.committed)
	var savers set
	for v, r := range st.readers {
		if r.history == applied.signed && (r.serves == l.group || s.world.flaw == servesAnyGroup) {
			savers = savers.with(v)
		}
	}
	if savers.size() >= readerQuorum && !applied.calling && applied.group == l.group {
		next := *st
		s.judgeCopied(&next, l.group, applied.signed)
		s.reach(&next, step{"calls its log copied by", leader, savers})
	}
}

// call is one validator's part in a roll call: it hands back what the leader lacks, or answers.
func (s *search) call(st *state, leader, v int) {
	l, r := &st.members[leader], st.readers[v]
	applied := s.at(l.committed)
	if !applied.calling || l.log != l.committed || s.at(applied.signed).config.version > applied.config.version {
		return
	}
	next := *st
	m := &next.members[leader]
	switch {
	case s.extends(applied.signed, r.history):
		next.readers[v].serves, next.readers[v].answered[l.group.nonce] = l.group, l.term
		var answers set
		for i, r := range next.readers {
			if r.answered[l.group.nonce] == l.term {
				answers = answers.with(i)
			}
		}
		if answers.size() >= readerQuorum {
			s.propose(m, entry{kind: opened, serial: firstNonce - l.group.nonce})
		}
		s.reach(&next, step{"is answered by", leader, set(0).with(v)})
	case s.extends(r.history, applied.signed):
		s.propose(m, entry{kind: handedBack, history: r.history})
		s.reach(&next, step{"gets entries back from", leader, set(0).with(v)})
	}
}
