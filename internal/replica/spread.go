package replica

import (
	"cmp"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
)

const (
	// directBytes is what a proposer can send to all in less time than a second hop takes.
	directBytes = 1 << 20
	// bytesPerRelay keeps the number of messages down when there is little to send.
	bytesPerRelay = 8 << 10
	minRelays     = 16
	// partBurst is about half of what one relay sends for a part. Nobody is waiting for a part yet, so it
	// goes in fewer, larger shards than a proposal, and every node handles fewer messages.
	partBurst = 6 << 20
	// shardSilence is how long after the last shard a batch is pulled instead.
	shardSilence   = 350 * time.Millisecond
	silencePerPeer = 2 * time.Millisecond
)

// A spread is how some bytes will reach every node: as one shard a relay, or
// with no relays as a single shard sent to all.
type spread struct {
	relays []chain.Key
	layout shard.Layout
	shards []shard.Shard
}

// liveRelays lists the validators that can relay, starting at another one each time.
func (r *Replica) liveRelays() []chain.Key {
	set := r.height.set
	var relays []chain.Key
	first := int(r.draw() % uint64(set.Len()))
	for i := range set.Len() {
		if key := set.At((first + i) % set.Len()).Key; key != r.self && r.presence(key) == consensus.Up {
			relays = append(relays, key)
		}
	}
	return relays
}

func (r *Replica) goesDirect(size int, relays []chain.Key) bool {
	return size*len(relays) <= cmp.Or(r.cfg.DirectBytes, directBytes)
}

func (r *Replica) planSpread(payload []byte, relays []chain.Key, perRelay int) spread {
	var s spread
	if !r.goesDirect(len(payload), relays) {
		s.relays = relays[:shardCount(len(payload), perRelay, len(relays))]
	}
	s.layout, s.shards = shard.Split(payload, max(len(s.relays), 1))
	return s
}

// sendShards gives each relay its shard under the signed cover, and returns the
// message for everyone.
func (r *Replica) sendShards(cover wire.Message, s spread) *wire.Message {
	for i, relay := range s.relays {
		m := cover
		m.Shard, m.Relay = &s.shards[i], true
		r.cfg.Env.Send(relay, &m)
	}
	if len(s.relays) == 0 && len(s.shards) == 1 {
		cover.Shard = &s.shards[0]
	}
	return &cover
}

// An assembly collects the shards of one layout.
type assembly struct {
	layout shard.Layout
	source chain.Key
	// cover is the signed announcement that a relayed shard travels under.
	cover  wire.Message
	shards []*shard.Shard
	have   [shard.MaxCount]bool
	heard  chain.Time
	// done says that no more shards are wanted.
	done    bool
	relayed bool
}

// collect takes a message's shard, and passes it on if its source asks. With
// the last one needed, it returns the job that joins them.
func (r *Replica) collect(p *peer, a *assembly, m *wire.Message) (join func() ([]byte, error)) {
	relay := m.Relay && p.key == a.source && !a.relayed && r.cutFinely(a.layout)
	if a.done && !relay {
		return nil
	}
	if err := a.layout.Check(m.Shard); err != nil {
		r.complain(p, err)
		return nil
	}
	if relay {
		a.relayed = true
		r.cfg.Env.Broadcast(&wire.Message{Proposal: a.cover.Proposal, Part: a.cover.Part, Shard: m.Shard})
	}
	if a.done || a.have[m.Shard.Index] {
		return nil
	}
	a.have[m.Shard.Index], a.heard = true, r.now
	if a.shards = append(a.shards, m.Shard); len(a.shards) < a.layout.Needed() {
		return nil
	}
	layout, shards := a.layout, a.shards
	a.shards, a.done = nil, true
	return func() ([]byte, error) { return shard.Join(layout, shards) }
}

// cutFinely refuses so few shards that every relay would send nearly all the bytes. It allows
// for a source that sees only a third of the relays. Seats with no node behind them don't count.
func (r *Replica) cutFinely(layout shard.Layout) bool {
	relays := min(r.height.set.Len(), len(r.connected)+1) / 3
	return int(layout.Count) >= shardCount(int(layout.Size), partBytesPerRelay(relays), relays)
}

func partBytesPerRelay(relays int) int { return max(bytesPerRelay, partBurst/max(relays, 1)) }

func shardCount(size, perRelay, relays int) int {
	return min(max(size/perRelay, minRelays), relays, shard.MaxCount)
}
