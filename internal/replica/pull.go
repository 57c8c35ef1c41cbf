package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const inFlightGrace = peers.InFlight

type request = peers.Request

type question struct{ kind wire.Kind }

func (p *peer) answered(q question) bool { return p.Answered(peers.Question{Kind: q.kind}) }

func (r *Replica) pull(q *request, want wire.Want, patience time.Duration, has func(*peer) bool) {
	r.table.Pull(q, want, peers.Sources{Patience: patience, Claims: func(p *peers.Peer) bool { return has(r.peers[p.Key]) }})
}

func (r *Replica) pullBatchHeaders(q *request, from chain.BatchRef, downTo uint64) {
	r.catchUp.PullBatchHeaders(q, from, downTo)
}

func (r *Replica) pickPeer(match func(*peer) bool, _ bool) *peer {
	if p := r.table.Pick(func(p *peers.Peer) bool { return match(r.peers[p.Key]) }); p != nil {
		return r.peers[p.Key]
	}
	return nil
}

func (r *Replica) ask(p *peer, want wire.Want) { r.table.Ask(p.Peer, want) }

func (r *Replica) sendAsks() {
	for _, ask := range r.table.TakeAsks() {
		r.cfg.Env.Send(ask.To, &wire.Message{Want: &ask.Want})
	}
}

func (r *Replica) draw() uint64 { return r.table.Draw() }
