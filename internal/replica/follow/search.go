package follow

import (
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// probeBeats are the time for a dial, a handshake and an answer. The walk goes on after one.
	probeBeats = 16
	// mostReferrals are followed in one walk, so that liars can't keep it from the validators.
	mostReferrals = 24
	// strandedBeats let a tree that starts all at once grow its places, before anyone asks to stand.
	strandedBeats = 12
	// longestAddress is a DNS name with a port.
	longestAddress = 260
)

// longestRest is the most beats between two walks.
func (t *Tree) longestRest() int {
	switch {
	case !t.unplaced():
		return 128
	case !t.adrift():
		return 16
	case t.countUpstreams(idle) > t.countUpstreams(lacking):
		return 32 // most likely the whole chain has stopped
	}
	return 4
}

// A search is a series of walks. Each starts at the nodes that this one knows, and goes down the tree by their referrals.
type search struct {
	seeds  []wire.Contact
	probes []*probe
	// walk is nil between two.
	walk *walk
	// late are referrals that came after their walk had ended.
	late []wire.Contact
	// failures counts the walks in a row that left the node short, and endedAt is the beat of the last.
	failures, endedAt int
	// servedAt is the last beat at which the node was not adrift.
	servedAt int
	// oldest has the first batch that each validator kept, when it was last asked.
	oldest map[chain.Key]uint64
}

type walk struct {
	queue     []wire.Contact
	asked     map[chain.Key]bool
	referrals int
}

// A probe is a node that is being dialled and asked, since a beat.
type probe struct {
	wire.Contact
	since int
}

func (s *search) probeOf(key chain.Key) *probe {
	return find(s.probes, func(p *probe) bool { return p.Key == key })
}

// Seed names a node to ask before the validators, in place of any other at its address.
func (t *Tree) Seed(key chain.Key, address string) {
	s, seed := &t.search, wire.Contact{Key: key, Address: address}
	if slices.Contains(s.seeds, seed) {
		return
	}
	s.seeds = append(slices.DeleteFunc(s.seeds, func(c wire.Contact) bool { return c.Address == address }), seed)
	s.walk, s.failures = nil, 0
}

// Links returns the nodes to dial.
func (t *Tree) Links() (links []chain.Validator) {
	links = append(links, t.former.misled...)
	for _, u := range t.upstreams.list {
		links = append(links, chain.Validator{Key: u.Key, Address: u.Address})
	}
	for _, p := range t.search.probes {
		links = append(links, chain.Validator{Key: p.Key, Address: p.Address})
	}
	slices.SortFunc(links, func(a, b chain.Validator) int { return a.Key.Compare(b.Key) })
	return links
}

// Lacking returns the stake of the validators that have told this follower that its next batch is pruned.
func (t *Tree) Lacking() chain.Stake {
	if t.role != Follower || !t.adrift() {
		return 0
	}
	return t.view.Set.StakeOf(func(key chain.Key) bool { return t.search.oldest[key] > t.view.needs() })
}

func (t *Tree) stepSearch() {
	s, short := &t.search, wantedUpstreams-t.countUpstreams(sound)
	if !t.adrift() {
		s.servedAt = t.beat
	}
	if short == 0 {
		s.probes, s.walk, s.failures = nil, nil, 0
		return
	}
	s.probes = slices.DeleteFunc(s.probes, func(p *probe) bool { return t.beat-p.since > probeBeats })
	if s.walk == nil {
		if t.beat-s.endedAt < min(1<<s.failures-1, t.longestRest()) {
			return
		}
		s.walk = t.newWalk()
	}
	awaited := 0
	for _, p := range s.probes {
		if t.beat-p.since <= 1 {
			awaited++
		}
	}
	for w := s.walk; awaited < short && len(w.queue) > 0; w.queue = w.queue[1:] {
		if next := w.queue[0]; !w.asked[next.Key] && t.mayFollow(next) {
			w.asked[next.Key], s.probes = true, append(s.probes, &probe{next, t.beat})
			awaited++
			t.askForPlace(next.Key)
		}
	}
	if awaited == 0 {
		s.walk, s.failures, s.endedAt = nil, min(s.failures+1, 8), t.beat
	}
}

func (t *Tree) newWalk() *walk {
	shuffled := func(nodes []chain.Validator) (contacts []wire.Contact) {
		for _, i := range t.dice.Perm(len(nodes)) {
			contacts = append(contacts, wire.Contact{Key: nodes[i].Key, Address: nodes[i].Address})
		}
		return contacts
	}
	maps.DeleteFunc(t.search.oldest, func(key chain.Key, _ uint64) bool { return !t.view.Set.Has(key) })
	w := &walk{asked: map[chain.Key]bool{}, queue: slices.Concat(shuffled(t.cfg.Friends), t.search.seeds)}
	// The lower levels hold most followers, so they look only about them unless they are adrift.
	if t.adrift() || t.level <= 2 {
		w.queue = append(w.queue, shuffled(t.cfg.Node.Members())...)
	}
	t.refer(w, t.search.late)
	t.search.late = nil
	for _, u := range t.upstreams.list {
		t.refer(w, u.place.Others)
	}
	return w
}

func (t *Tree) mayFollow(c wire.Contact) bool {
	p := t.cfg.Peers.Get(c.Key)
	reachable := (p != nil && p.Up && !p.Indirect) || (c.Address != "" && len(c.Address) <= longestAddress && !t.cfg.Hidden)
	known := c.Key == t.self || t.IsUpstream(c.Key) || t.search.probeOf(c.Key) != nil || t.IsDownstream(c.Key)
	return reachable && !known && !t.liars.Has(t.now(), c.Key) && t.fitsBelow(c)
}

// refer puts referrals behind the next node in the queue, so that a walk tries about two at each level.
func (t *Tree) refer(w *walk, others []wire.Contact) {
	var next []wire.Contact
	for _, c := range others[:min(len(others), referred+wantedUpstreams)] {
		if w.referrals < mostReferrals && !w.asked[c.Key] && t.mayFollow(c) {
			w.referrals, next = w.referrals+1, append(next, c)
		}
	}
	w.queue = slices.Insert(w.queue, min(len(w.queue), 1), next...)
}

func (t *Tree) askForPlace(key chain.Key) {
	if p := t.cfg.Peers.Get(key); p == nil || !p.Up {
		return
	}
	plea := t.plea()
	if t.unplaced() {
		plea.Level, plea.Stranded = 0, t.search.failures > 0 && t.beat-t.search.servedAt > strandedBeats
	}
	t.cfg.Node.Send(key, wire.News{Status: t.cfg.Node.Status()}.With(plea))
}

func (t *Tree) onProbed(p *peers.Peer, place *wire.Place, beat int) {
	s := &t.search
	asked := s.probeOf(p.Key)
	if asked == nil || beat < asked.since {
		return
	}
	s.probes = slices.DeleteFunc(s.probes, func(other *probe) bool { return other == asked })
	asked.Level = place.Level
	if place.Room != wire.NoRoom {
		t.consider(&upstream{Contact: asked.Contact, place: place, answered: beat, assured: beat, since: beat})
	}
	if s.walk != nil {
		t.refer(s.walk, place.Others)
	} else {
		s.late = place.Others
	}
}
