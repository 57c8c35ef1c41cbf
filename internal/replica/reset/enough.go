package reset

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	table "harbor.example/kestrel/internal/replica/peers"
)

// linkTime is how long after a start the last link may come.
const linkTime = 3 * time.Second

// A weight is how far a report whose claims are all known here shows what its sender has known.
type weight uint8

const (
	untold weight = iota
	afterLoss
	afterReboot
	inFull
)

func weightOf(partial, rebooted bool) weight {
	switch {
	case !partial:
		return inFull
	case rebooted:
		return afterReboot
	}
	return afterLoss
}

// enoughReports says whether a quorum of each old set has reported. It then shares an
// honest validator with the quorum of any commit, and that one reports the block. If it has rebooted, its disk
// may be a recent copy that lacks the block, so such a quorum also waits for every other node that may be up.
func (m *Machine) enoughReports() bool {
	r := &m.reports
	if r.recount {
		r.recount = false
		r.quorum = inFull
		for _, cursor := range m.oldCursors() {
			set := m.cfg.Anchor.SetAt(cursor)
			for r.quorum > untold && !set.IsQuorum(m.stakeTelling(set, r.quorum)) {
				r.quorum--
			}
		}
	}
	r.heardOut = r.quorum == afterReboot && (r.heardOut || !m.awaitsSomeone())
	return r.quorum == inFull || r.heardOut
}

// awaitsSomeone reports that a node which has not reported may be up. One that has been silent for reportWait has had its time.
func (m *Machine) awaitsSomeone() bool {
	awaited := func(p *table.Peer) bool {
		onlyListens := p.Guest() && !p.HasStatus
		return !onlyListens && m.toldBy(p.Key) == untold && m.in.Now.Sub(p.Heard) < reportWait
	}
	if slices.ContainsFunc(m.cfg.Peers.Connected(), awaited) {
		return true
	}
	return slices.ContainsFunc(m.oldCursors(), func(cursor uint64) bool {
		set := m.cfg.Anchor.SetAt(cursor)
		// A node that has just started can't tell who is gone. A third that has not rebooted can, and no batch passes without it.
		unsure := m.in.Now.Sub(m.started) < linkTime && !set.MeetsEveryQuorum(m.stakeTelling(set, inFull))
		return slices.ContainsFunc(set.Members(), func(v chain.Validator) bool {
			if p := m.cfg.Peers.Get(v.Key); p != nil {
				return awaited(p)
			}
			return unsure && m.toldBy(v.Key) == untold
		})
	})
}

func (m *Machine) stakeTelling(set *chain.Set, least weight) chain.Stake {
	return set.StakeOf(func(key chain.Key) bool { return m.toldBy(key) >= least })
}

func (m *Machine) toldBy(key chain.Key) weight {
	if key == m.cfg.Self {
		return weightOf(m.in.Partial, m.cfg.OnlyRebooted())
	}
	if p := m.peers.byKey[key]; p != nil {
		return p.told
	}
	return untold
}
