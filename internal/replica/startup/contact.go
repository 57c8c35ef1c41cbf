package startup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// Silence is counted in looks and not by the clock, so that a node which is short
	// of CPU does not blame its peers. Together they outlast a quiet heartbeat.
	lookEvery   = 150 * time.Millisecond
	silentLooks = 10
	// A silent peer is told so every tellEvery, and each telling holds for deafFor, so that one may be lost.
	tellEvery = 2 * lookEvery
	deafFor   = 5 * lookEvery
	// toldAtOnce keeps a large set that is short of CPU from adding a message between every pair to its load.
	toldAtOnce = 32
)

// contact tells whether the chain could be going on without this node. It changes only what clients are told.
type contact struct {
	// looks are the times of the last looks, oldest first.
	looks [silentLooks + 1]chain.Time
	// certified is when the node last learned of a commit, and unsettled when it last had no links to expect.
	certified, unsettled chain.Time
	cert                 *chain.Certificate
	set                  chain.Hash
	// quorumAt is the last look at which it was in touch with a quorum, or 0 if there is none since it started or slept.
	// majorityAt is the same for over half of the stake.
	quorumAt, majorityAt chain.Time
	cutOff               bool
	// tooFewVoted is when over a third of the stake last said that it may not sign, while this node was catching up after a restart.
	tooFewVoted chain.Time
}

// since is the start of the time in which a peer must have been heard.
func (c *contact) since() chain.Time { return c.looks[0] }

// ageOf returns how long before the last look an earlier one was.
func (c *contact) ageOf(look chain.Time) time.Duration {
	if look == 0 {
		return unknown
	}
	return c.looks[silentLooks].Sub(look)
}

// steady reports that this node has not itself been stalled, which would explain why peers heard nothing.
func (c *contact) steady() bool {
	return c.looks[silentLooks].Sub(c.since()) < (silentLooks+2)*lookEvery
}

func (m *Machine) stepContact(v *View) {
	c := &m.contact
	if !m.reached(v, c.looks[silentLooks].Add(lookEvery)) {
		return
	}
	m.reached(v, v.Now.Add(lookEvery))
	copy(c.looks[:], c.looks[1:])
	c.looks[silentLooks] = v.Now
	allWell := m.allAreInTouch(v)
	if !allWell || v.MissedPulse != nil {
		m.reviewPeers(v)
	}
	m.dropSettledVotes(v)
	m.noteBacklog(v)
	if m.lastAtStart.Height > 0 && !m.readiness.caughtUp && v.Set.MeetsEveryQuorum(m.stakeSaying(v, func(s *wire.Status) bool { return !s.Voting })) {
		c.tooFewVoted = v.Now
	}

	if v.HeadCert != nil && v.HeadCert != c.cert && !c.set.IsZero() { // the first is from the node's own disk
		c.certified = v.Now
	}
	if m.reachesAQuorum(v, allWell) {
		c.quorumAt, c.majorityAt = v.Now, v.Now
	} else if !v.Follows && m.reachesAMajority(v) {
		c.majorityAt = v.Now
	}
	// A new set needs time to be linked. A starting node has had that time once it has heard a quorum, and may lose it before it is ready.
	if !c.cutOff && ((!m.readiness.caughtUp && c.quorumAt == 0) || v.Set.Hash() != c.set) {
		c.unsettled = v.Now
	}
	c.cert, c.set = v.HeadCert, v.Set.Hash()
	if v.Follows {
		return
	}

	// A certificate shows a path from a quorum, however few the links, unless honest validators say that none leads back.
	set := v.Set
	var apart, deaf chain.Stake
	if !allWell {
		apart, deaf = m.apart(v, set)
	}
	excused := c.unsettled > c.since() || (c.certified > c.since() && !set.MeetsEveryQuorum(deaf))
	switch {
	// If those apart are not a quorum, every block needs a validator in touch with this node, and no node is better placed.
	case !c.cutOff && ((!excused && set.IsQuorum(apart)) || (v.Alone && c.unsettled <= c.since())):
		c.cutOff = true
		m.cfg.Log.Warn("cut off: sending clients to other nodes", "silent_stake", apart-deaf, "deaf_stake", deaf, "total_stake", set.Total())
	case c.cutOff && !v.Alone && (excused || m.inTouch(v, set)) && m.level(v):
		c.cutOff = false
		m.cfg.Log.Info("no longer cut off", "fork", v.Fork, "height", v.Published)
	}
}

// reachesAQuorum takes a new certificate for a sign of that, however few the links.
func (m *Machine) reachesAQuorum(v *View, allWell bool) bool {
	if v.Follows {
		return v.Current || v.CompletesQuorum()
	}
	c := &m.contact
	return allWell || m.inTouch(v, v.Set) || (c.certified > c.since() && !c.cutOff)
}

// reachesAMajority gives a tie to the side that has the set's first validator.
func (m *Machine) reachesAMajority(v *View) bool {
	apart, _ := m.apart(v, v.Set)
	near, first := v.Set.Voting()-apart, v.Set.Voters()[0].Key
	p := m.peers[first]
	return near > apart || (near == apart && (first == m.cfg.Self || (p != nil && p.heard > m.contact.since() && v.Now.Sub(p.deaf) >= deafFor)))
}

// level reports that the node is near the chain's head. Only statuses that came
// lately can show that, since the others may be from before the cut.
func (m *Machine) level(v *View) bool {
	limit := v.Published + v.Tempo.BlocksIn(levelWithin)
	var near, ahead chain.Stake
	for _, member := range v.Set.Members() {
		switch p := m.peers[member.Key]; {
		case member.Key == m.cfg.Self || p == nil || p.statusAt <= m.contact.since():
		case p.status.Fork > v.Fork || (p.status.Fork == v.Fork && p.status.Height > limit):
			ahead += member.Stake
		default:
			near += member.Stake
		}
	}
	own := v.Set.StakeOf(func(key chain.Key) bool { return key == m.cfg.Self })
	// Fewer than a quorum might all be as far behind as this node, so they count only beside a new commit.
	fewLinks := near > 0 && ahead == 0 && m.contact.certified > m.contact.since()
	return v.Head.Height <= limit && (v.Set.IsQuorum(own+near) || fewLinks)
}

// reviewPeers tells the silent that they are not heard, and forgets those that have left.
func (m *Machine) reviewPeers(v *View) {
	since := m.contact.since()
	for _, p := range m.peers {
		p.linked = false
	}
	for key := range m.cfg.Linked {
		p := m.peer(key)
		p.linked = true
		// A peer that has never sent a status is no node, and has no clients to send away.
		if (p.heard <= since || (v.MissedPulse != nil && v.MissedPulse(key))) && p.status.Oldest > 0 && v.Now.Sub(p.told) >= tellEvery && len(m.out.Unheard) < toldAtOnce {
			p.told, m.out.Unheard = v.Now, append(m.out.Unheard, key)
		}
	}
	for key, p := range m.peers {
		if !p.linked && p.heard <= since {
			m.forgetPeer(key)
		}
	}
}

// apart returns the stake that this node doesn't hear or that doesn't hear it, and the second kind alone.
func (m *Machine) apart(v *View, set *chain.Set) (apart, deaf chain.Stake) {
	for _, member := range set.Voters() {
		switch p := m.peers[member.Key]; {
		case member.Key == m.cfg.Self:
		case p == nil || p.heard <= m.contact.since():
			apart += member.Stake
		case v.Now.Sub(p.deaf) < deafFor && (m.contact.cutOff || m.contact.steady()):
			apart, deaf = apart+member.Stake, deaf+member.Stake
		}
	}
	return apart, deaf
}

func (m *Machine) inTouch(v *View, set *chain.Set) bool {
	apart, _ := m.apart(v, set)
	return set.IsQuorum(set.Voting() - apart)
}
