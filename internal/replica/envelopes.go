package replica

import (
	"math/rand/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/overlay"
)

// A routedEnv sends through the overlay to a peer that has no link.
type routedEnv struct {
	Env
	r *Replica
}

func (r *Replica) openOverlay() {
	r.links.overlay = overlay.New(overlay.Config{ChainID: r.chainID, Key: r.cfg.Key, Verifier: r.cfg.Verifier, Dice: rand.New(rand.NewPCG(r.table.Draw(), 0))})
	r.cfg.Env = routedEnv{r.cfg.Env, r}
}

func (e routedEnv) Send(to chain.Key, m *wire.Message) {
	if o := e.r.links.overlay; o.Indirect(to) {
		e.r.sendHops(o.Send(e.r.now, to, m))
	} else {
		e.Env.Send(to, m)
	}
}

func (e routedEnv) Broadcast(m *wire.Message) {
	if !e.r.postBulletin(m) {
		e.Env.Broadcast(m)
	}
	e.r.sendHops(e.r.links.overlay.Broadcast(e.r.now, m))
}

func (r *Replica) sendHops(hops []overlay.Hop) {
	for _, hop := range hops {
		r.cfg.Env.Send(hop.Link, &wire.Message{Envelope: hop.Envelope})
	}
}

func (r *Replica) onEnvelope(p *peer, e *wire.Envelope) {
	opened, err := r.links.overlay.Receive(r.now, p.Key, e)
	r.complain(p, err)
	r.sendHops(opened.Hops)
	if opened.Arrived {
		r.PeerUpIndirect(e.From)
	}
	if opened.Message != nil {
		r.Receive(e.From, opened.Message)
	}
}

func (r *Replica) dropIndirect(lost []chain.Key) {
	for _, key := range lost {
		r.PeerDown(key)
	}
}
