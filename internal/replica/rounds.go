package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
)

// pingGap spaces out the pings of a large set, which go straight to all and are each answered.
const pingGap = 5 * time.Millisecond

// pings measure the network while blocks are late, so that timeouts fit it.
type pings struct {
	consensus.RoundTrips
	sent chain.Time
}

// tellWish sends a new wish at once, unless a nil precommit is about to say the same.
func (r *Replica) tellWish(ballots []chain.Ballot) {
	h := r.height
	i, member := h.set.Index(r.self)
	if !member {
		return
	}
	if told, _ := h.tally.Said(i); h.machine.Wish() <= told {
		return
	}
	h.tally.Hear(i, h.machine.Wish(), 0)
	r.clock.WakeAt(r.now)
	if len(ballots) == 0 {
		r.broadcast(r.heartbeat())
	}
}

func (r *Replica) ping() {
	// After a reset there is no time to find out from failed rounds that the way through others is long.
	wanted := r.links.pings.Wanted(r.now, r.height.due) || (r.carrying() && r.table.Remote(r.height.set))
	if wanted && r.voting() && r.every(&r.links.pings.sent, r.paced(consensus.PingEvery, pingGap)) {
		m := r.heartbeat()
		m.Ping = r.now
		r.links.pings.Pinged(r.now)
		r.broadcast(m)
	}
}

func (r *Replica) onPing(p *peer, m wire.Echo) {
	if !r.height.set.Has(p.Key) {
		return
	}
	if m.Ping != 0 {
		r.net.Send(p.Key, &wire.Message{Pong: m.Ping})
	}
	r.links.pings.Answered(r.height.set, r.self, p.Key, m.Pong, r.now)
}

// RoundTrip implements consensus.Judge.
func (j judge) RoundTrip() time.Duration { return j.r.links.pings.Quorum() }
