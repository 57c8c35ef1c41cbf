package startup

import "harbor.example/kestrel/chain"

// A roll is what the last walk over all peers has found. While all is well, it saves the next few.
type roll struct {
	// set is nil if a peer has since come or gone.
	set *chain.Set
	// complete says that each of its voters is a peer.
	complete bool
	// Every peer and every voter of set has been heard at oldest or later.
	oldest chain.Time
	// deaf is when some peer last said that it hears nothing from this node.
	deaf chain.Time
	// sitters is false only if no peer says that it sits out.
	sitters bool
}

// allAreInTouch reports that every peer has been heard lately and hears this node, and that all of the set are among them.
func (m *Machine) allAreInTouch(v *View) bool {
	r := &m.roll
	if r.set != v.Set || r.oldest <= m.contact.since() {
		m.callRoll(v)
	}
	return r.oldest > m.contact.since() && v.Now.Sub(r.deaf) >= deafFor
}

func (m *Machine) callRoll(v *View) {
	r := &m.roll
	if r.set != v.Set {
		r.set, r.complete = v.Set, true
		for _, member := range v.Set.Voters() {
			r.complete = r.complete && (member.Key == m.cfg.Self || m.peers[member.Key] != nil)
		}
	}
	r.oldest, r.sitters = v.Now, false
	for _, p := range m.peers {
		r.oldest, r.sitters = min(r.oldest, p.heard), r.sitters || p.status.SitsOut
	}
	if !r.complete {
		r.oldest = 0
	}
}
