package peers

import (
	"iter"
	"maps"

	"harbor.example/kestrel/chain"
)

// changesKept is enough that a look at every peer is rare beside the changes which force it.
const changesKept = 256

// changes are the peers whose link or status changed last.
type changes struct {
	ring  [changesKept]*Peer
	count uint64
}

func (c *changes) note(p *Peer) {
	c.ring[c.count%changesKept] = p
	c.count++
}

// A Census keeps track of the linked peers that match, for a question that is asked in every step.
// It looks only at those that have changed since it was last taken. The zero value is ready.
type Census[About comparable] struct {
	about About
	set   *chain.Set
	read  uint64
	// matched has each one's stake in set.
	matched map[*Peer]chain.Stake
	stake   chain.Stake
}

// Stake returns that of a set's peers that match. match may depend on about, and on a peer's key, link and status, but not on the time.
func (c *Census[About]) Stake(t *Table, set *chain.Set, about About, match func(*Peer) bool) chain.Stake {
	if c.matched == nil || c.about != about || c.set != set || t.changes.count-c.read > changesKept {
		if c.matched == nil {
			c.matched = map[*Peer]chain.Stake{}
		}
		clear(c.matched)
		c.about, c.set, c.read, c.stake = about, set, t.changes.count, 0
		for _, p := range t.connected {
			c.look(p, match)
		}
	}
	for ; c.read < t.changes.count; c.read++ {
		c.look(t.changes.ring[c.read%changesKept], match)
	}
	return c.stake
}

// Any reports that some peer matches, even a guest. match is as for Stake.
func (c *Census[About]) Any(t *Table, about About, match func(*Peer) bool) bool {
	c.Stake(t, nil, about, match)
	return len(c.matched) > 0
}

// Peers yields those that match, in no fixed order. match is as for Stake.
func (c *Census[About]) Peers(t *Table, about About, match func(*Peer) bool) iter.Seq[*Peer] {
	c.Stake(t, nil, about, match)
	return maps.Keys(c.matched)
}

func (c *Census[About]) look(p *Peer, match func(*Peer) bool) {
	stake, was := c.matched[p]
	switch is := p.Up && match(p); {
	case was && !is:
		delete(c.matched, p)
		c.stake -= stake
	case is && !was:
		if c.set != nil {
			stake = c.set.StakeOfKey(p.Key)
		}
		c.matched[p], c.stake = stake, c.stake+stake
	}
}
