package network

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/gather"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// gatherFor is how long into a round collectors are trusted. It leaves time to save the round without them.
	gatherFor = 1500 * time.Millisecond
	// gatheredRounds is more than dead proposers often use up. Collectors could make each round fail quickly.
	gatheredRounds = 4
	// The first blocks of a fork have a promised time, and so go straight. In a set of over mostStraight that would cost more than liars could.
	mostStraight = 256
)

func (n *Network) newGatherer(dice *rand.Rand) *gather.Gatherer {
	cfg := &n.cfg
	return gather.New(gather.Config{
		ChainID: cfg.ChainID, Key: cfg.Key, Verifier: cfg.Verifier, From: cfg.GatherFrom, Dice: dice, Clock: cfg.Clock, Table: cfg.Table, Jobs: cfg.Jobs,
		Set: func() *chain.Set { return cfg.Round().Set }, Status: cfg.Status, SendAll: cfg.Links.SendAll, Deliver: n.deliverCollected, Accuse: cfg.Accuse,
		Complain: func(link chain.Key, err error) { n.Complain(n.peers[link], err) },
	})
}

// Announce sends this node's status and votes to all, by way of collectors where there are any. hasty says that others may be waiting for it.
func (n *Network) Announce(news wire.News, hasty bool) {
	if n.Gatherer.InUse() {
		n.Gatherer.Post(news, hasty, n.SendOn)
	} else {
		n.Broadcast(news.Alone())
	}
}

// SendOn sends a message to the peers that take any of some tracks straight, or to all if the round is late.
func (n *Network) SendOn(tracks wire.Tracks, m *wire.Message) {
	straight := n.sendsStraight()
	n.sendWhere(m, func(p *Peer) bool { return p.isSent(tracks, straight) })
	// A node that has collectors needs no envelope even for its own tracks, since it listens to another site too.
	n.sendOnceSigned(n.overlay.BroadcastWhere(n.now(), m, func(key chain.Key) bool {
		return straight || n.peers[key] == nil || n.peers[key].Status.Spared == 0
	}))
}

// SendShare sends a shard or a proposal of this node's own on its tracks. A collector that listens here too gets one copy.
func (n *Network) SendShare(m *wire.Message) {
	n.SendOn(m.Tracks, m)
	straight := n.sendsStraight()
	n.Gatherer.PassOnBut(m, func(key chain.Key) bool { return n.peers[key] != nil && n.peers[key].isSent(m.Tracks, straight) })
}

// Silent notes a link that was dropped for its silence. A validator that collectors still bring stays a peer,
// as when two sites lose only each other. It would otherwise count as gone for a moment, and its turn be voted down.
func (n *Network) Silent(key chain.Key) {
	p := n.peers[key]
	if p == nil || !p.Up || p.bypassed || !n.wanted[key] || !n.Gatherer.InUse() || n.cfg.Table.MissedPulse(key) || n.now().Sub(p.Heard) > 2*n.Gatherer.Heartbeat() {
		n.Down(key)
		return
	}
	n.overlay.LinkDown(n.now(), key)
	n.Gatherer.LinkDown(key)
	n.overlay.HeardOf(n.now(), key, 0)
	n.up(key, true)
}

// deliverCollected also brings back a validator whose link has ended in another way.
func (n *Network) deliverCollected(from chain.Key, m *wire.Message, held time.Duration) {
	p := n.Peer(from)
	if m.Status != nil && (!p.Up || p.Indirect) && n.overlay.HeardOf(n.now(), from, peers.LastWords) {
		n.up(from, true)
	}
	if !p.Up {
		n.cfg.Count(p, m.Votes)
	}
	n.cfg.Table.HearAsOf(p.Peer, held, func() { n.cfg.Deliver(from, m) })
}

// reliesOnEnvelopes reports that a stall may be their fault.
func (n *Network) reliesOnEnvelopes() bool {
	needsThem := func(p *peers.Peer) bool { return p.Indirect && p.Status.Spared == 0 }
	return !n.Gatherer.InUse() || n.sendsStraight() || n.enveloped.Any(n.cfg.Table, struct{}{}, needsThem)
}

// Sites returns how many peers take a track straight, on average, or 0 if there are no collectors to rely on.
func (n *Network) Sites() int {
	if !n.Gatherer.InUse() || n.sendsStraight() {
		return 0
	}
	straight := 0
	for _, p := range n.connected {
		if !p.Indirect && !p.follows() {
			straight += bits.OnesCount16(uint16(^p.Status.Spared))
		}
	}
	return max((straight+wire.TrackCount/2)/wire.TrackCount, 1)
}

// sendsStraight reports that this node leaves nothing to collectors. All who vote on the first blocks of a fork
// do so by themselves, so none has to say that it is spared nothing, and to take that back a moment later.
func (n *Network) sendsStraight() bool {
	round := n.cfg.Round()
	return n.late || (round.OpensFork && round.Set.Len() <= mostStraight)
}

func (n *Network) stepGatherer() {
	round := n.cfg.Round()
	was := n.late && round.Height == n.lateAt
	n.late = was || (n.Gatherer.InUse() && (round.Number >= gatheredRounds || n.cfg.Clock.Reached(round.Began.Add(gatherFor))))
	n.lateAt = round.Height
	n.Gatherer.Step(n.member && n.inMesh && n.cfg.Allows(release.Tracks), n.late)
	if n.late && !was {
		n.cfg.Resend()
	}
}
