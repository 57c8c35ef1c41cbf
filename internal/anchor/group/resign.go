package group

// Resign has the member pass the lead on whenever it has it, since its process is about to stop.
func (m *Member) Resign() { m.resigned = true }

// mayStop reports that the others would hold no election if this member went now, or that it can't spare them one.
func (m *Member) mayStop() bool {
	if !m.isLeader() {
		return m.leader() != "" || m.node == nil || m.node.lastLeader != m.cfg.Name
	}
	return m.heir() == 0
}

// HasResigned reports that the member has done all that it can for Resign.
func (m *Member) HasResigned() bool { return m.resigned && m.mayStop() }
