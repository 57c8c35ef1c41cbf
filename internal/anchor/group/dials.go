package group

import "slices"

// Raft judges only the links that are open. A member that takes no new connection, as behind a mistaken firewall, would
// keep the lead, though no node that restarts could reach it and no member could pass a call on.

// shutFrom is how many dials in a row must fail.
const shutFrom = 2

// NoteDial takes the outcome of a new link to a member, which the caller tries now and then.
func (m *Member) NoteDial(name string, reached bool) {
	if p := m.contacts.peers[name]; p != nil && reached {
		p.failedDials = 0
	} else if p != nil {
		p.failedDials++
	}
}

func (m *Member) undialled() []string {
	return slices.DeleteFunc(m.contacts.names(), func(name string) bool { return m.contacts.peers[name].failedDials < shutFrom })
}

// isShut reports that most of the other voters in touch can't dial a member.
func (m *Member) isShut(name string) bool {
	balance := 0
	for _, other := range m.known.Seats {
		switch h := m.helloOf(other.Name); {
		case other.Name == name || !other.Votes || (other.Name != m.cfg.Name && h == nil):
		case (h == nil && slices.Contains(m.undialled(), name)) || (h != nil && slices.Contains(h.Undialled, name)):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

func (m *Member) yieldIfShut() bool { return m.isShut(m.cfg.Name) && m.handOver() }
