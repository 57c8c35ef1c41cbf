package reset

import "harbor.example/kestrel/chain"

// A weight is how far a report whose claims are all known here shows what its sender has known.
type weight uint8

const (
	untold weight = iota
	// inPart is all that a rebooted node's is worth, since its disk may be an old copy that shows no sign of it.
	inPart
	inFull
)

func weightOf(partial bool) weight {
	if partial {
		return inPart
	}
	return inFull
}

// quorumTold returns the most that the reports of a quorum of each old set are worth. One that has told
// in full shares an honest validator with the quorum of any commit, and that one reports the block.
func (m *Machine) quorumTold() weight {
	r := &m.reports
	if r.recount {
		r.recount, r.quorum = false, inFull
		for _, cursor := range m.oldCursors() {
			set := m.cfg.Anchor.SetAt(cursor)
			for r.quorum > untold && !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return m.toldBy(key) >= r.quorum })) {
				r.quorum--
			}
		}
	}
	return r.quorum
}

func (m *Machine) toldBy(key chain.Key) weight {
	if key == m.cfg.Self {
		return weightOf(m.in.Partial)
	}
	if p := m.peers.byKey[key]; p != nil {
		return p.told
	}
	return untold
}

// AwaitsOnlyTheSilent reports that a quorum has told of nothing that may be carried yet, and that the wait for reports must run out all the same.
func (m *Machine) AwaitsOnlyTheSilent() bool {
	p := m.Carry()
	return m.carrying() && !p.Reported && m.quorumTold() == inPart && p.Open == 0 && p.Lacks.ID.IsZero()
}
