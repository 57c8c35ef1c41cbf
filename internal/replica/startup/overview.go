package startup

import "harbor.example/kestrel/chain"

// An overview is what the last walk over all peers has found. While all is well, it saves the next few.
type overview struct {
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
	o := &m.overview
	if o.set != v.Set || o.oldest <= m.contact.since() {
		m.lookOver(v)
	}
	return o.oldest > m.contact.since() && v.Now.Sub(o.deaf) >= deafFor
}

func (r *Renewals) anyMaySitOut(v *View) bool {
	return r.overview.sitters || r.AwaitsFork(v.Fork, v.Head.Height+1, v.Last.Position)
}

func (m *Machine) lookOver(v *View) {
	o := &m.overview
	if o.set != v.Set {
		o.set, o.complete = v.Set, true
		for _, member := range v.Set.Voters() {
			o.complete = o.complete && (member.Key == m.cfg.Self || m.peers[member.Key] != nil)
		}
	}
	o.oldest, o.sitters = v.Now, false
	for _, p := range m.peers {
		o.oldest, o.sitters = min(o.oldest, p.heard), o.sitters || p.status.SitsOut
	}
	if !o.complete {
		o.oldest = 0
	}
}
