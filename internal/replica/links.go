package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/gather"
	"harbor.example/kestrel/internal/replica/overlay"
)

const (
	// A quiet heartbeat is a little slower than blocks, so votes usually stand in for it.
	quietHeartbeat   = 1200 * time.Millisecond
	stalledHeartbeat = 500 * time.Millisecond
	newsHeartbeat    = 100 * time.Millisecond
	// heartbeatGap slows the two above in a large set, where heartbeats would feed the stall.
	heartbeatGap = 2500 * time.Microsecond
	// reconnectEvery stops a flood from working out a new set for each registration.
	reconnectEvery = 250 * time.Millisecond
)

// links is what a node last told its peers, and whom it keeps links to.
type links struct {
	wanted    map[chain.Key]bool
	cursors   [4]uint64
	connected chain.Time
	told      wire.Status
	toldAt    chain.Time
	overlay   *overlay.Overlay
	gatherer  *gather.Gatherer
	// member says that peers keep links to this node, and gathered that it has lately sent by way of collectors.
	member, gathered bool
	pings            pings
}

func (r *Replica) keepLinks() {
	r.connectAhead()
	stalled := r.reached(r.height.due.Add(stalledHeartbeat))
	r.dropIndirect(r.links.overlay.Tick(r.now, stalled || r.height.round() > 0))
	r.runGatherer()
	r.ping()
	period, told := quietHeartbeat, &r.links.told
	switch {
	case told.Voting != r.freeToSign() || told.Replaying != r.replaying() || told.Fork != r.fork || (r.carrying() && told.Held != r.held()):
		period = r.paced(newsHeartbeat, heartbeatGap/4)
	case r.voting() && stalled:
		period = r.paced(stalledHeartbeat, heartbeatGap)
	}
	if r.every(&r.links.toldAt, min(period, quietHeartbeat)) {
		r.broadcast(r.heartbeat())
	}
}

// connectAhead links to the present set, to the one that pending registrations
// would bring, and to those that hold what a reset would need.
func (r *Replica) connectAhead() {
	checkpoint := r.anchor.Checkpoint()
	holders := checkpoint.SetCursor
	if r.carrying() {
		holders = r.carryOrigin().Cursor
	}
	// The newest comes first, since it has each key's newest address.
	cursors := [4]uint64{r.anchor.Registrations(), r.height.setCursor, checkpoint.Cursor, holders}
	if (r.links.wanted != nil && cursors == r.links.cursors) || !r.every(&r.links.connected, reconnectEvery) {
		return
	}
	r.links.cursors, r.links.wanted = cursors, map[chain.Key]bool{}
	var peers []chain.Validator
	member := false
	for _, cursor := range cursors {
		for _, v := range r.anchor.SetAt(cursor).Members() {
			member = member || v.Key == r.self
			if v.Key != r.self && !r.links.wanted[v.Key] {
				r.links.wanted[v.Key] = true
				peers = append(peers, v)
			}
		}
	}
	r.links.member = member
	r.cfg.Env.Connect(peers)
	r.links.gatherer.Want(peers)
	r.dropIndirect(r.links.overlay.Want(r.now, peers, member))
}

// heartbeat re-sends this height's latest votes, since a link may have lost them.
func (r *Replica) heartbeat() *wire.Message {
	return &wire.Message{Status: r.wireStatus(), Votes: r.height.mine}
}

func (r *Replica) broadcast(m *wire.Message) {
	if m.Status == nil {
		m.Status = r.wireStatus()
	}
	r.links.told, r.links.toldAt = *m.Status, r.now
	r.cfg.Env.Broadcast(m)
}

func (r *Replica) wireStatus() *wire.Status {
	oldest := r.chain.Oldest().Tip
	if loan, counts := r.chain.Loan(); counts {
		oldest = loan
	}
	return &wire.Status{
		Fork: r.fork, Height: r.chain.Head().Height, Wish: r.height.wish(), Valid: r.height.validRank(),
		Entries: r.anchor.Len(), Registrations: r.anchor.Registrations(),
		Oldest: oldest.Seq + 1, Held: r.held(), Snapshots: r.cfg.Store.Snapshots(),
		Voting: r.freeToSign(), SitsOut: r.sitsOut(), Replaying: r.replaying(), Vouches: r.lender.Vouches(r.lendable()), Custody: r.custody(),
		Spreads: r.spread.Owner.Spreads(),
	}
}
