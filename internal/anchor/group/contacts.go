package group

import (
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	helloEvery = 2 * TickEvery
	// helloLife is how long a hello counts, from when the stamp that it echoes was made.
	helloLife = 2 * time.Second
)

// contacts is what a member has heard from the others.
type contacts struct {
	life          uint64
	born, greeted time.Time
	peers         map[string]*peer
	// stalled is this process's age at the end of its last stall. No earlier echo measures a link.
	stalled time.Duration
}

type peer struct {
	// stamp and url are from the last hello of any kind, which came at heard.
	stamp stamp
	url   string
	heard time.Time
	// hello is the last that echoed this process, and roundTrip a running mean over those, which falls at once when a link heals.
	hello     *hello
	roundTrip time.Duration
	// moved is this process's age when the seat got another URL, or 0. An echo from before may be of the process at the old one.
	moved time.Duration
	// failedDials counts the new links to it that have failed in a row.
	failedDials int
}

func (c *contacts) stampAt(now time.Time) stamp { return stamp{c.life, now.Sub(c.born)} }

func (c *contacts) hear(now time.Time, from string, h *hello) {
	p := c.peers[from]
	if p == nil {
		p = &peer{}
		c.peers[from] = p
	}
	if h.Stamp.Life == p.stamp.Life && h.Stamp.Age <= p.stamp.Age {
		return
	}
	if c.isRecent(now, h) {
		trip := now.Sub(c.born) - h.Echo.Age - h.Held
		if p.hello = h; h.Echo.Age >= c.stalled {
			p.roundTrip = min(trip, (p.roundTrip+trip)/2)
		}
	} else if h.Stamp.Life != p.stamp.Life && c.isRecent(now, p.hello) {
		return // a copy of the member's home that runs elsewhere must not take its echoes
	}
	p.stamp, p.url, p.heard = h.Stamp, h.URL, now
}

func (c *contacts) isRecent(now time.Time, h *hello) bool {
	return h != nil && h.Echo.Life == c.life && now.Sub(c.born)-h.Echo.Age < helloLife
}

func (c *contacts) urlOf(name string) string {
	if p := c.peers[name]; p != nil {
		return p.url
	}
	return ""
}

// names are in order, so that a simulation can be repeated.
func (c *contacts) names() []string { return slices.Sorted(maps.Keys(c.peers)) }

// helloOf returns a member's recent hello, or nil.
func (m *Member) helloOf(name string) *hello {
	if p := m.contacts.peers[name]; p != nil && m.contacts.isRecent(m.now, p.hello) {
		return p.hello
	}
	return nil
}

// helloUnder returns the recent hello of another member that holds a ticket of the lineup, or nil.
func (m *Member) helloUnder(t ticket) *hello {
	if h := m.helloOf(m.lineup.nameOf(t)); h != nil && h.Ticket == t {
		return h
	}
	return nil
}

// hellos yields the recent hellos of members that can act, which leaves out those whose disks hang.
func (m *Member) hellos(yield func(string, *hello) bool) {
	for _, name := range m.contacts.names() {
		if m.isInTouch(name) && !yield(name, m.helloOf(name)) {
			return
		}
	}
}

func (m *Member) isInTouch(name string) bool {
	h := m.helloOf(name)
	return name == m.cfg.Name || (h != nil && !h.Health.isHung())
}

// greet says hello to every seat, and to whoever else has said it lately.
func (m *Member) greet() {
	m.contacts.greeted = m.now
	maps.DeleteFunc(m.contacts.peers, func(_ string, p *peer) bool { return m.now.Sub(p.heard) > 2*helloLife })
	names := m.contacts.names()
	for _, seat := range slices.Concat(m.known.Seats, m.sure.Seats, m.lineup.Roster.Seats) {
		names = append(names, seat.Name)
	}
	slices.Sort(names)
	own := m.hello()
	for _, name := range slices.Compact(names) {
		h := own
		if p := m.contacts.peers[name]; p != nil {
			h.Echo, h.Held = p.stamp, m.now.Sub(p.heard)
		}
		if name != m.cfg.Name {
			m.send(name, Message{Hello: &h})
		}
	}
}

func (m *Member) hello() hello {
	h := hello{
		Stamp: m.contacts.stampAt(m.now), URL: m.urlOf(m.cfg.Name), Known: m.known, Phase: m.phase, Ticket: m.ticket, Group: m.group, Promised: m.promised,
		Rank: m.rank(), MayFound: m.mayFound(), Votes: m.lineup.votes(m.ticket), Leader: m.leader(), Health: m.health(), Token: m.tokenMark(),
		Build: m.cfg.Build, Condition: m.condition(), Undialled: m.undialled(),
	}
	if m.cfg.Keys != nil {
		h.Keys = m.cfg.Keys()
	}
	switch {
	case m.phase == calling:
		h.Lineup = new(m.lineup)
	case m.isLeader():
		// A learner that is named here can be sent a base at once.
		h.Lineup = new(m.node.storage.applied.Lineup)
	}
	return h
}

// tokenMark stands in for the token's hash, from which a thief at a member's address could make validators' tokens.
func (m *Member) tokenMark() chain.Hash {
	return chain.Digest("kestrel/hello-token/v1", []chain.Hash{m.cfg.Token})
}
