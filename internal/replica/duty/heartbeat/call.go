package heartbeat

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/pace"
)

// A call ends a rest for all validators, since only a payment's own node can tell that the resting proposer has not answered it.
type call struct {
	// mark is the pool's newest offer, and waitsSince is when the first came that no call has been made for, or 0.
	mark       uint64
	waitsSince chain.Time
	madeAt     *height.State
}

func (b *Heart) calls() bool { return b.call.madeAt == b.Height.State }

func (b *Heart) rests() bool {
	h := b.Height.State
	return h.Opens < h.Due && !b.calls() && b.Height.ProposalAt(h.Round()) == nil
}

// callIfUnanswered calls once for each new payment, so that one which can't enter leaves the chain at rest.
func (b *Heart) callIfUnanswered() {
	if !b.rests() {
		return
	}
	c, h, pool := &b.call, b.Height.State, b.Pool.Stats()
	if pool.Offered == 0 {
		c.waitsSince = 0
	} else if pool.NewestOffer != c.mark && c.waitsSince == 0 {
		c.waitsSince = b.Now()
	}
	c.mark = pool.NewestOffer
	if c.waitsSince != 0 && b.Clock.Reached(max(c.waitsSince, h.Opens).Add(b.Peers.Pulse(h.Set))) {
		b.endRest()
	}
}

// OnCall takes a peer's. This node's own status then repeats it, or a liar could leave some out, and have them seem silent.
func (b *Heart) OnCall(from chain.Key, s *wire.Status) {
	if s.Fork == b.Fork() && s.Height+1 == b.Height.Number && b.Height.Set.Has(from) && b.Height.Opens < b.Height.Due {
		b.endRest()
	}
}

func (b *Heart) endRest() {
	b.call.madeAt, b.call.waitsSince, b.Height.Pause = b.Height.State, 0, pace.Pause{}
}
