// Package gather owns how votes and statuses reach everyone in a large set, where a message from each
// validator to each other would fill the machines with packets.
//
// A validator signs its message as a bulletin and sends it to a few collectors. Each of those gathers
// the bulletins of one group of senders, and sends them on in bundles to one audience. Nothing is
// taken on a collector's word, and when a block is late the caller sends straight to all again.
//
// Messages and bulletins go in. Out come what to send, checks to run, and the messages that passed them.
// It signs bulletins with the node's key, and touches nothing else.
package gather

import (
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/bars"
)

const (
	// A sender reaches each audience through copies collectors, so a quarter of them may fail at no cost.
	groups    = 8
	audiences = 16
	copies    = 2
	// collectorSeats are the largest, so that tiny seats collect nothing. Among them the draw is
	// even, since a draw by stake would give a large validator more than its link can carry.
	collectorSeats = groups * audiences * copies
	// bundleEvery is how long a collector waits for more bulletins.
	bundleEvery = 40 * time.Millisecond
	// maxContent holds a status with two votes, or a report with the anchor's newest entries.
	maxContent = 8 << 10
	// maxBundle keeps a bundle from holding up a link. It is about 300 votes.
	maxBundle = 96 << 10
)

// Config is what a Gatherer is built from.
type Config struct {
	ChainID  chain.Hash
	Key      statement.Key
	Verifier chain.Verifier
	// Serves reports that a validator is linked and has lately been heard.
	Serves func(chain.Key) bool
}

// A Send is a message for some peers.
type Send struct {
	To      []chain.Key
	Message *wire.Message
}

// A Gatherer is one node as sender, collector and member of an audience.
type Gatherer struct {
	cfg     Config
	self    chain.Key
	stamp   wire.Stamp
	senders map[wire.Tag]*sender
	members [audiences][]chain.Key

	// waiting is to be checked, and checking says that an earlier lot is being.
	waiting  []arrival
	checking bool
	queued   map[chain.Key]int
	// barred has the links that brought a forgery, and whose bulletins are ignored.
	barred bars.List

	bundles  [audiences][]wire.Bulletin
	bundleAt chain.Time
}

// New returns a Gatherer that knows no validators.
func New(cfg Config) *Gatherer {
	return &Gatherer{cfg: cfg, self: cfg.Key.Public(), queued: map[chain.Key]int{}}
}

// Keys choose their own group and audience, which can only make those a little busier.
func groupOf(key chain.Key) uint64 { return uint64(key[1] % groups) }
func audienceOf(key chain.Key) int { return int(key[2] % audiences) }

// Want names the other validators, in place of the last list.
func (g *Gatherer) Want(peers []chain.Validator) {
	known := g.senders
	g.senders, g.members = make(map[wire.Tag]*sender, len(peers)), [audiences][]chain.Key{}
	for _, v := range peers {
		s := known[wire.TagOf(v.Key)]
		if s == nil || s.key != v.Key {
			s = &sender{key: v.Key}
		}
		g.senders[wire.TagOf(v.Key)] = s
		g.members[audienceOf(v.Key)] = append(g.members[audienceOf(v.Key)], v.Key)
	}
	g.barred.LiftWhere(func(key chain.Key) bool { return g.senders[wire.TagOf(key)] == nil })
}

// Carries reports whether a message is small enough to be a bulletin, and not one that all are waiting for.
func Carries(m *wire.Message) bool {
	return m.Proposal == nil && m.Ping == 0 && (m.Status != nil || m.Report != nil) && m.Weight() <= maxContent
}

// Post gives send what takes a message to all validators, once that is signed. It reports false if too few collectors are
// up. Senders with the same set, seed and height pick the same collectors, which keeps bundles full.
func (g *Gatherer) Post(now chain.Time, m *wire.Message, set *chain.Set, seed chain.Hash, height chain.Height, send func([]Send)) bool {
	collectors, serve := g.collectors(set, seed, height)
	if collectors == nil {
		return false
	}
	g.stamp = g.stamp.Next(now)
	b := wire.Bulletin{From: wire.TagOf(g.self), Stamp: g.stamp, Content: codec.Encode(m)}
	g.cfg.Key.Later(b.Statement(g.cfg.ChainID), func(signature chain.Signature) {
		b.Signature = signature
		var sends []Send
		for i, key := range collectors {
			if key == g.self {
				g.collect(now, b, serve[i])
			} else {
				sends = append(sends, Send{[]chain.Key{key}, wire.About(wire.Collection{Bulletins: []wire.Bulletin{b}, Audiences: serve[i]})})
			}
		}
		send(sends)
	})
	return true
}

// collectors draws copies of them for each audience, and gives each a bit for every audience that it serves.
func (g *Gatherer) collectors(set *chain.Set, seed chain.Hash, height chain.Height) (keys []chain.Key, serve []uint16) {
	const candidates = 8
	dice := rand.NewChaCha8(chain.Digest("kestrel/collectors/v1", []chain.Hash{seed}, uint64(height), groupOf(g.self)))
	for audience := range audiences {
		found := 0
		// All the candidates are drawn, so that senders who disagree on one audience agree on the next.
		for range candidates {
			key := set.At(int(dice.Uint64() % uint64(min(set.Len(), collectorSeats)))).Key
			if found == copies || (key != g.self && !g.cfg.Serves(key)) {
				continue
			}
			i := slices.Index(keys, key)
			if i < 0 {
				i, keys, serve = len(keys), append(keys, key), append(serve, 0)
			}
			if serve[i]&(1<<audience) == 0 {
				serve[i] |= 1 << audience
				found++
			}
		}
		if found == 0 {
			return nil, nil
		}
	}
	return keys, serve
}

func (g *Gatherer) collect(now chain.Time, b wire.Bulletin, serve uint16) {
	for audience := range audiences {
		if serve&(1<<audience) != 0 {
			g.bundles[audience] = append(g.bundles[audience], b)
		}
	}
	if g.bundleAt == 0 {
		g.bundleAt = now.Add(bundleEvery)
	}
}

// BundleAt returns when to call Bundles, if anything waits to be sent on.
func (g *Gatherer) BundleAt() (chain.Time, bool) { return g.bundleAt, g.bundleAt != 0 }

// Bundles returns what this node has collected, for its audiences.
func (g *Gatherer) Bundles() (sends []Send) {
	for audience, rest := range g.bundles {
		for len(rest) > 0 {
			count, size := 0, 0
			for ; count < len(rest) && size < maxBundle; count++ {
				size += rest[count].Weight()
			}
			sends = append(sends, Send{g.members[audience], wire.About(wire.Collection{Bulletins: rest[:count]})})
			rest = rest[count:]
		}
	}
	g.bundles, g.bundleAt = [audiences][]wire.Bulletin{}, 0
	return sends
}
