package group

// Anyone may post a list of members that the anchor's key has signed, and a removed member's home holds that key. Such a
// list is hearsay until a log bears it out. It lets a backup whose own members are gone find today's, and nothing more:
// only a member that has heard no group takes it, and gives it up as soon as it hears the group that it had.

// isForsaken reports that this process has long sought a majority of its roster, and never heard one.
func (m *Member) isForsaken() bool {
	return !m.soughtSince.IsZero() && m.now.Sub(m.soughtSince) >= strayPatience
}

// Learn implements Port.
func (m *Member) Learn(roster Roster) {
	if !roster.Hearsay || len(m.known.Seats) == 0 || (m.isForsaken() && roster.Version > m.pending().Version) {
		m.adopt(roster)
	}
}

// adopt takes a roster if that is the newest, and a sure one in place of the same as hearsay.
func (m *Member) adopt(roster Roster) {
	if !roster.Hearsay {
		m.sure = newer(m.sure, roster)
	}
	m.know(newer(m.sure, newer(m.known, roster)))
}

func (m *Member) know(roster Roster) {
	for _, seat := range roster.Seats {
		if p, was := m.contacts.peers[seat.Name], m.known.Seat(seat.Name).URL; p != nil && was != "" && was != seat.URL {
			p.moved = m.contacts.stampAt(m.now).Age
		}
	}
	if roster.Version != m.known.Version {
		m.soughtSince = m.now
	}
	m.known = roster
}

// dropHearsay also gives up any group that was founded on it, which has signed nothing. If the list was true, the
// roll call of the older group brings it back.
func (m *Member) dropHearsay() {
	if !m.known.Hearsay || !m.hearsSureGroup() {
		return
	}
	m.cfg.Log.Warn("dropping a list of members that was posted here, since this member's own group answers")
	if m.log.newest().Version > m.sure.Version && m.log.newest().Hearsay {
		m.log = &raftLog{}
	}
	m.know(m.sure)
	m.leave("it went by a list of members that no log holds")
}

func (m *Member) hearsSureGroup() bool {
	for name, h := range m.hellos {
		if h.Leader == name && !h.Known.Hearsay {
			return true
		}
	}
	return m.sure.voters() > 1 && m.sure.IsMajority(func(name string) bool { return name == m.cfg.Name || (m.isInTouch(name) && m.sureURL(name) != "") })
}

// sureURL returns that of a member which has lately greeted this one from its seat in the sure roster, or "".
func (m *Member) sureURL(name string) string {
	if url := m.sure.Seat(name).URL; url == m.contacts.urlOf(name) {
		return url
	}
	return ""
}
