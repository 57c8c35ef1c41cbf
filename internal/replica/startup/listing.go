package startup

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

// listing keeps the key to the one signing record that the anchor's log names. A witness can't tell
// that the key has since signed on another machine, but that machine had to have its own record listed first.
type listing struct {
	// compared says that the record has been compared with a fresh log.
	compared             bool
	askedAt, askedEchoAt chain.Time
	// saved is the name whose entry a quorum has saved.
	saved  chain.Hash
	savers savers
}

func (m *Machine) awaitsStart() bool { return m.cfg.AwaitsStart(m.marks.Name) }

// followListing names a record that has no name, and doubts one that the log has replaced.
// That gets a new name too, so no request from before the doubt can have it listed again.
func (m *Machine) followListing(v *View) {
	listed, running := m.cfg.Listed(), m.listing.compared
	replaced := !m.marks.Replaces.IsZero() && listed == m.marks.Replaces
	if !v.Fresh {
		if m.marks.Name.IsZero() && !listed.IsZero() && (m.cfg.Rebooted || replaced) {
			m.marks.Name = m.successorOf(listed)
		}
		return
	}
	m.listing.compared = true
	if !m.marks.Name.IsZero() && (listed.IsZero() || listed == m.marks.Name || replaced) {
		return
	}
	successor := m.successorOf(listed)
	if m.marks.Name == successor {
		return
	}
	if !m.marks.Name.IsZero() || (!m.marks.Replaces.IsZero() && !listed.IsZero() && !replaced) {
		m.cfg.Log.Warn("the anchor lists another signing record for this key, so it may have signed on another machine")
		m.marks.Recovering, m.marks.LostData, m.marks.Replaces = true, true, chain.Hash{}
	}
	m.marks.Name = successor
	if running {
		m.guard, m.survey.done = guard{unsignedFork: v.Fork + 1}, false
		m.forgetAnswers()
	}
}

// successorOf returns a name that nobody can have known before this start.
func (m *Machine) successorOf(listed chain.Hash) chain.Hash {
	return chain.Digest("kestrel/record-name/v1", []chain.Hash{m.cfg.Challenge, listed})
}

// mayAskEarly reports that a node whose log is not yet fresh may ask for its start.
func (m *Machine) mayAskEarly(v *View) bool {
	return !m.cfg.Unstarted() && m.marks.Name == m.successorOf(m.cfg.Listed()) && m.entryWouldProveFresh(v)
}

// entryWouldProveFresh reports that an entry which the node asks for may stand for the anchor's answer. Peers may relay
// the entry, and one of them may hold a key that the anchor has retired. So a quorum must know of no later key or fork.
func (m *Machine) entryWouldProveFresh(v *View) bool {
	if !v.Set.IsQuorum(m.tallyOf(v.Set).answered) {
		return false
	}
	return v.Set.IsQuorum(v.Set.StakeOf(func(key chain.Key) bool {
		a := m.answerOf(v, key)
		return key == m.cfg.Self || (a != nil && a.Handovers <= v.Handovers)
	}))
}

// askForStart waits for the marks to reach the disk, or a crash after the anchor's entry would leave the record in doubt.
func (m *Machine) askForStart(v *View) {
	l := &m.listing
	if !m.awaitsStart() || v.Marks != m.marks || !m.reached(v, l.askedAt.Add(requestEvery)) || (!v.Fresh && !m.mayAskEarly(v)) {
		return
	}
	// A second process with the key gets no links, and so can't displace the first.
	own := v.Set.StakeOf(func(key chain.Key) bool { return key == m.cfg.Self })
	if m.cfg.Unstarted() || v.Set.IsQuorum(own+m.stakeSaying(v, func(*wire.Status) bool { return true })) {
		l.askedAt, m.out.Needs = v.Now, append(m.out.Needs, anchor.NeedStart)
	}
}

// askForEcho gives a node that needs no start the same way round its lag behind the anchor, while the chain waits for it.
func (m *Machine) askForEcho(v *View) {
	l := &m.listing
	if v.Fresh || !v.Echoes || m.awaitsStart() || !v.Set.Has(m.cfg.Self) || !m.reached(v, l.askedEchoAt.Add(requestEvery)) {
		return
	}
	if m.entryWouldProveFresh(v) && !m.othersVote(v) {
		l.askedEchoAt, m.out.Needs = v.Now, append(m.out.Needs, anchor.NeedEcho)
	}
}
