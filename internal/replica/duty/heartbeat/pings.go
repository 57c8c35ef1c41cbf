package heartbeat

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/network"
)

// pingGap spaces out the pings of a large set, which go straight to all and are each answered.
const pingGap = 5 * time.Millisecond

// pings measure the network while blocks are late, so that timeouts fit it.
type pings struct {
	consensus.RoundTrips
	sent chain.Time
}

func (b *Heart) ping() {
	// After a reset there is no time to find out from failed rounds that the way through others is long.
	wanted := b.pings.Wanted(b.Now(), b.Height.Due) || (b.Carrying() && b.Peers.Remote(b.Height.Set))
	if wanted && b.Permit.Voting() && b.Clock.Every(&b.pings.sent, b.Peers.Paced(b.Height.Set, consensus.PingEvery, pingGap)) {
		b.pings.Pinged(b.Now())
		b.Broadcast(wire.News{Votes: b.Height.Mine}, wire.Echo{Ping: b.Now()})
	}
}

// OnEcho answers a validator's ping, or times its answer.
func (b *Heart) OnEcho(p *network.Peer, m wire.Echo) {
	if !b.Height.Set.Has(p.Key) {
		return
	}
	if m.Ping != 0 {
		b.Net.Send(p.Key, wire.About(wire.Echo{Pong: m.Ping}))
	}
	b.pings.Answered(b.Height.Set, b.Self, p.Key, m.Pong, b.Now())
}

// RoundTrip returns the time in which a quorum has answered the last pings.
func (b *Heart) RoundTrip() time.Duration { return b.pings.Quorum() }
