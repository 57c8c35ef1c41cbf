package replica

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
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
	// shardPatience is how long after its proposal a batch is pulled as well, however its shards keep coming.
	shardPatience = 700 * time.Millisecond
)

// A spread is how some bytes will reach every node: as one shard a relay, or
// with no relays as a single shard sent to all.
type spread struct {
	relays []chain.Key
	layout shard.Layout
	shards []shard.Shard
}

// liveRelays lists the validators that can relay, in a new order each time.
func (r *Replica) liveRelays() []chain.Validator {
	var relays []chain.Validator
	for _, v := range r.height.set.Members() {
		if v.Key != r.self && r.presence(v.Key) == consensus.Up && !r.peers[v.Key].indirect {
			relays = append(relays, v)
		}
	}
	rand.New(r.dice).Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays
}

// deal gives count shards to the relays in proportion to their stake, so that many tiny seats can't withhold half.
func deal(count int, relays []chain.Validator) []chain.Key {
	var total uint64
	for _, v := range relays {
		total += uint64(v.Stake)
	}
	dealt, i, passed := make([]chain.Key, count), 0, uint64(0)
	for k := range dealt {
		hi, lo := bits.Mul64(total, uint64(2*k+1))
		mark, _ := bits.Div64(hi, lo, uint64(2*count))
		for ; passed+uint64(relays[i].Stake) <= mark; i++ {
			passed += uint64(relays[i].Stake)
		}
		dealt[k] = relays[i].Key
	}
	return dealt
}

func (r *Replica) goesDirect(size int, relays []chain.Validator) bool {
	return size*len(relays) <= cmp.Or(r.cfg.DirectBytes, directBytes)
}

func (r *Replica) planSpread(payload []byte, relays []chain.Validator, perRelay int) spread {
	var s spread
	if !r.goesDirect(len(payload), relays) {
		s.relays = deal(shardCount(len(payload), perRelay, len(relays)), relays)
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
	relayed int
}

// collect takes a message's shard, and passes it on if its source asks. With
// the last one needed, it returns the job that joins them.
func (r *Replica) collect(p *peer, a *assembly, m *wire.Message) (join func() ([]byte, error)) {
	relay := m.Relay && p.key == a.source && a.relayed < r.relayQuota(a) && r.cutFinely(a.layout)
	if a.done && !relay {
		return nil
	}
	if err := a.layout.Check(m.Shard); err != nil {
		r.complain(p, err)
		return nil
	}
	if relay {
		a.relayed++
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

// relayQuota is the most shards of one layout that this node passes on: what it is dealt when half the stake can relay.
func (r *Replica) relayQuota(a *assembly) int {
	set := r.height.set
	own := set.StakeOf(func(key chain.Key) bool { return key == r.self })
	others := set.StakeOf(func(key chain.Key) bool { return key != a.source })
	return 1 + int(2*uint64(min(a.layout.Count, shard.MaxCount))*uint64(own)/uint64(others+1))
}

// cutFinely refuses so few shards that every relay would send nearly all the bytes. It allows
// for a source that sees only a third of the relays. Seats with no node behind them don't count.
func (r *Replica) cutFinely(layout shard.Layout) bool {
	relays := min(r.breadth(), len(r.connected)+1) / 3
	return int(layout.Count) >= shardCount(int(layout.Size), partBytesPerRelay(relays), relays)
}

func partBytesPerRelay(relays int) int { return max(bytesPerRelay, partBurst/max(relays, 1)) }

func shardCount(size, perRelay, relays int) int {
	return min(max(size/perRelay, minRelays), relays, shard.MaxCount)
}
