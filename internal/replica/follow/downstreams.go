package follow

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// MemberPlaces are few, since half of them are sent every batch over a link that votes need.
	MemberPlaces = 4
	// followerPlaces make each level six times as wide as the one above.
	followerPlaces = 12
	// siblingPlaces are kept beyond those for followers of the same level, which can't look further down.
	siblingPlaces = 2
	// referred is how many of its downstreams a node names.
	referred = 3
	// goneBeats with no plea free a place.
	goneBeats = 12
)

type downstream struct {
	key    chain.Key
	level  uint8
	source string
	// plea is its latest, from the beat heard. It was last sent sightings at the beat shown.
	plea         *wire.Plea
	heard, shown int
	// serving is what it was last told, and summarized the length of the last summary that it was sent.
	serving    bool
	summarized uint64
	// posts are its payments that wait for a check.
	posts inbox
}

func (t *Tree) downstreamOf(key chain.Key) *downstream {
	return find(t.downstreams, func(d *downstream) bool { return d.key == key })
}

// IsDownstream reports whether a peer has a place here.
func (t *Tree) IsDownstream(key chain.Key) bool { return t.downstreamOf(key) != nil }

func (t *Tree) downstreamKeys(match func(*downstream) bool) (keys []chain.Key) {
	for _, d := range t.downstreams {
		if match(d) {
			keys = append(keys, d.key)
		}
	}
	return keys
}

func (t *Tree) dropDownstream(key chain.Key) {
	t.downstreams = slices.DeleteFunc(t.downstreams, func(d *downstream) bool { return d.key == key })
}

func (t *Tree) dropSilentDownstreams() {
	t.downstreams = slices.DeleteFunc(t.downstreams, func(d *downstream) bool { return t.beat-d.heard > goneBeats })
}

func (t *Tree) isFriend(key chain.Key) bool {
	return slices.ContainsFunc(t.cfg.Friends, func(v chain.Validator) bool { return v.Key == key })
}

func (t *Tree) onPlea(from chain.Key, plea *wire.Plea) {
	known := t.downstreamOf(from)
	d := known
	if d == nil {
		d = &downstream{key: from, source: t.cfg.SourceOf(from)}
	}
	d.plea, d.heard, d.level = plea, t.beat, cmp.Or(plea.Level, t.level+1)
	room := t.roomFor(d)
	if known == nil && !t.admits(d, room) {
		room = wire.NoRoom
	}
	if room == wire.NoRoom {
		t.dropDownstream(from)
	} else if known == nil {
		t.downstreams = append(t.downstreams, d)
	}
	t.answer(d, room)
}

// admits takes a new follower only where it can become current.
func (t *Tree) admits(d *downstream, room wire.Room) bool {
	// An upstream counts once it has brought words, or followers of a dead set would keep one another in touch.
	leadsUp := func(u *upstream) bool { return t.healthOf(u) >= suspect && u.assured > u.since }
	rooted := t.role == Member || (t.view.Serving && slices.ContainsFunc(t.upstreams.list, leadsUp))
	return rooted && (room == wire.Seated || (d.plea.Stranded && t.now().Sub(t.unservingAt) > strandedBeats*beatEvery))
}

// roomFor lets any number stand, since the links that a node takes from guests are bounded already.
func (t *Tree) roomFor(d *downstream) wire.Room {
	if !above(t.level, t.self, d.level, d.key) || t.level >= deepest || t.IsUpstream(d.key) {
		return wire.NoRoom
	}
	free := followerPlaces
	if t.role == Member {
		free = MemberPlaces
	} else if d.level == t.level {
		free += siblingPlaces
	}
	if t.isFriend(d.key) || t.aheadOf(d) < free {
		return wire.Seated
	}
	return wire.Standing
}

// aheadOf counts those with a better claim to a place. Each source's first comes before
// any source's second, so that one host can't become everybody's upstream. Age breaks ties.
func (t *Tree) aheadOf(d *downstream) (ahead int) {
	queue := slices.DeleteFunc(slices.Clone(t.downstreams), func(other *downstream) bool { return t.isFriend(other.key) })
	if !slices.Contains(queue, d) {
		queue = append(queue, d)
	}
	turns, counts := make([]int, len(queue)), map[string]int{}
	for i, other := range queue {
		turns[i] = counts[other.source]
		counts[other.source]++
	}
	own := slices.Index(queue, d)
	for i, turn := range turns {
		if turn < turns[own] || (turn == turns[own] && i < own) {
			ahead++
		}
	}
	return ahead
}

func (t *Tree) answer(d *downstream, room wire.Room) {
	v := &t.view
	place := &wire.Place{Challenge: d.plea.Challenge, Room: room, Level: t.level, Serving: v.Serving, Lag: t.Posts.lag(), Others: t.referrals(d.key)}
	d.serving = v.Serving
	if room != wire.NoRoom && d.plea.Feed && t.beat-d.shown >= 2 {
		place.Seen, d.shown = t.Sightings(), t.beat
	}
	t.cfg.Node.Send(d.key, wire.News{Status: t.cfg.Node.Status()}.With(place))
	// With no summaries a follower could never drop the start of its log.
	length := v.summarized()
	if p := t.cfg.Peers.Get(d.key); room != wire.NoRoom && length > max(d.summarized, d.plea.Summarized) && p != nil && p.Status.Entries >= length {
		d.summarized = length
		t.cfg.Node.Send(d.key, wire.News{Summary: v.Summary}.Alone())
	}
}

// SetServing lets a whole branch know at once that it is cut off, or no longer is.
func (t *Tree) SetServing(serving bool) {
	t.view.Serving = serving
	for _, d := range t.downstreams {
		if d.serving != t.view.Serving {
			t.answer(d, t.roomFor(d))
		}
	}
}

func (t *Tree) referrals(asker chain.Key) (others []wire.Contact) {
	for _, i := range t.dice.Perm(len(t.downstreams)) {
		d := t.downstreams[i]
		if address := d.plea.Address; t.view.Serving && len(others) < referred && d.key != asker && address != "" && len(address) <= longestAddress {
			others = append(others, wire.Contact{Key: d.key, Address: address, Level: d.level})
		}
	}
	for _, u := range t.upstreams.list {
		others = append(others, u.Contact)
	}
	return others
}

// Sightings returns what the member at the top of this node's branch sees of the others.
func (t *Tree) Sightings() []wire.Sighting {
	switch {
	case t.role != Follower:
		return t.cfg.Node.Sightings()
	case t.countUpstreams(idle) == 0:
		return nil
	}
	return t.upstreams.seen
}

// SeesQuorumWith reports that the validators in sight, and one more key, are a quorum with which this node is level.
// No words can show that while the chain stands for want of that key, so it is only the upstream's claim.
func (t *Tree) SeesQuorumWith(key chain.Key) bool {
	level := map[wire.Tag]bool{wire.TagOf(key): true}
	for _, s := range t.Sightings() {
		if s.Linked && s.LastVote <= t.view.Published.Height+2 { // they vote above their head, which may be on its way here
			level[s.Of] = true
		}
	}
	return t.inTouch() && t.view.Set.IsQuorum(t.view.Set.StakeOf(func(member chain.Key) bool { return level[wire.TagOf(member)] }))
}
