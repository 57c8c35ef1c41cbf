package spread

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// An assembly collects the shards of one layout.
type assembly struct {
	layout shard.Layout
	source chain.Key
	// cover is the signed announcement that a relayed shard travels under.
	cover  wire.Cover
	shards []*shard.Shard
	have   [shard.MaxCount]bool
	heard  chain.Time
	// done says that no more shards are wanted.
	done    bool
	relayed int
	// tracked are the tracks on which it has come.
	tracked wire.Tracks
	// join is set with the last shard needed, until it is taken to be run off the loop.
	join func() ([]byte, error)
}

// collect takes a message's shard. It returns the message to pass on, along its track or to all if the source asks for
// that, and reports whether this shard completed the assembly.
func (c *Config) collect(from chain.Key, a *assembly, m wire.Share) (toAll *wire.Message, complete bool, err error) {
	relay := m.Relay && from == a.source && a.relayed < c.relayQuota(a) && c.cutFinely(a.layout)
	// A shard has only one track, so anyone may bring it.
	tracked := m.Shard != nil && m.Tracks == wire.TrackOf(a.layout, m.Shard.Index)&^a.tracked && m.Tracks != 0 && len(m.Shard.Data) <= mostPerTrack
	if a.done && !relay && !tracked {
		return nil, false, nil
	}
	if err := a.layout.Check(m.Shard); err != nil {
		return nil, false, err
	}
	if tracked {
		a.tracked |= m.Tracks
		toAll = wire.About(a.cover.Over(wire.Share{Shard: m.Shard, Tracks: m.Tracks}))
	} else if relay {
		a.relayed++
		toAll = wire.About(a.cover.Over(wire.Share{Shard: m.Shard}))
	}
	if a.done || a.have[m.Shard.Index] {
		return toAll, false, nil
	}
	a.have[m.Shard.Index], a.heard = true, c.Clock.Now()
	a.shards = append(a.shards, m.Shard)
	if len(a.shards) < a.layout.Needed() {
		return toAll, false, nil
	}
	layout, shards := a.layout, a.shards
	a.shards, a.done, a.join = nil, true, func() ([]byte, error) { return shard.Join(layout, shards) }
	return toAll, true, nil
}

// relayQuota is the most shards of one layout that this node passes on: what it is dealt when only half the stake can relay.
func (c *Config) relayQuota(a *assembly) int {
	set := c.Turns.Set()
	stake := func(key chain.Key) uint64 {
		if i, ok := set.Index(key); ok {
			return uint64(set.At(i).Stake)
		}
		return 0
	}
	return 1 + int(2*uint64(min(a.layout.Count, shard.MaxCount))*stake(c.Self)/(uint64(set.Voting())-stake(a.source)+1))
}

// cutFinely refuses so few shards that every relay would send nearly all the bytes.
// It allows for a source that sees only a third of the relays.
func (c *Config) cutFinely(layout shard.Layout) bool {
	relays := c.Peers.Breadth(c.Turns.Set()) / 3
	return int(layout.Count) >= shardCount(int(layout.Size), partBytesPerRelay(relays), relays)
}
