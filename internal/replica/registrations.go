package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/registrations"
)

// liveWithin is how many batches a validator may trail by, as it may and still answer clients.
const liveWithin = 8

func (r *Replica) openGate() {
	r.gate = registrations.New(r.anchor, r.anchor.EpochLength, r.idlePace)
}

func (r *Replica) gateView() registrations.View {
	return registrations.View{Now: r.now, Head: r.chain.Head(), Read: r.countedAsRead, Live: r.live, HasRead: r.hasRead, Block: r.headerAt}
}

// countedAsRead stops following a flood once a round has failed. Those who say that they have read it need
// not vote, and a slow reader whose vote is needed would never reach a cursor that grew with each round.
func (r *Replica) countedAsRead() uint64 {
	if r.height.round() > 0 {
		return r.height.readAtStart
	}
	return r.quorumRead()
}

// quorumRead returns how many registrations a block can include without waiting for slow readers.
func (r *Replica) quorumRead() uint64 {
	own := r.anchor.Registrations()
	return min(own, r.reachedBy(r.height.set.IsQuorum, own, func(s *wire.Status) uint64 { return s.Registrations }))
}

// live is the one test of whether a key could vote in a coming set. A newcomer must also have caught up.
// Its status can't show that it has yet to read its own registration, but the anchor's log does.
func (r *Replica) live(key chain.Key) bool {
	presence := r.presence(key)
	if presence == consensus.Gone || r.anchor.Unstarted(key) {
		return false
	}
	if presence == consensus.Up {
		return true
	}
	status := &r.net.Find(key).Status
	return r.height.set.Has(key) && status.Voting && status.Fork == r.fork && status.Held+liveWithin >= r.quorumHeld()
}

func (r *Replica) hasRead(key chain.Key, cursor uint64) bool {
	p := r.net.Find(key)
	return key == r.self || (p != nil && p.Status.Registrations >= cursor)
}

// child returns the block that this node would propose, with the tip where it is.
func (r *Replica) child(carrying bool) chain.Header {
	v := r.gateView()
	// Those that are due don't grow with each round, and may not have another height.
	v.Read = func() uint64 { return max(r.countedAsRead(), min(r.quorumRead(), r.gate.Due(v))) }
	return r.anchor.Child(r.chain.Head(), r.gate.Cursor(v, carrying))
}

func (r *Replica) markSeenRegistrations() {
	r.height.readAtStart = r.quorumRead()
	r.gate.Observe(r.gateView())
}

func (r *Replica) deadlineNear(cursor uint64) bool { return r.gate.DeadlineNear(cursor, r.now) }
