package replica

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

// recentHeaders cover the present span, and the one before for peers that are a little behind.
const recentHeaders = 2 * anchor.DrawSpan

// A span has the headers that the first turns are drawn from, which the node may have pruned or skipped.
type span struct {
	recent  chainstate.Recent
	request peers.Request
}

func (r *Replica) followSpan() {
	r.span.recent = chainstate.NewRecent(r.chain.Head(), recentHeaders, r.span.recent.At, r.headerAt)
}

func (r *Replica) headerAt(height chain.Height) (chain.Header, bool) {
	if b, kept := r.chain.Block(height); kept {
		return b.Header, true
	}
	return r.span.recent.At(height)
}

// pullSpan asks for the headers that would end a guess at the turns.
func (r *Replica) pullSpan() {
	oldest, above := r.span.recent.Oldest(), anchor.SpanAbove(r.height.number)
	if oldest <= above+1 {
		return
	}
	if _, sure := r.turnsAt(r.height.number); !sure {
		want := wire.Want{Kind: wire.WantHeaders, From: uint64(oldest - 1), Count: uint64(oldest - above - 1)}
		r.table.Pull(&r.span.request, want, peers.Sources{Claims: func(p *peers.Peer) bool { return p.Status.Fork == r.fork && p.Status.Height >= oldest-1 }})
	}
}

func (r *Replica) rotaAt(number chain.Height) chain.Rota {
	rota, _ := r.turnsAt(number)
	return rota
}

// turnsAt keeps no guess, since what it lacks may come at any time.
func (r *Replica) turnsAt(number chain.Height) (rota chain.Rota, sure bool) {
	h := r.height
	kept := &h.rotas[number-h.number]
	if *kept != nil {
		return *kept, true
	}
	rota, sure = r.anchor.Turns(cmp.Or(h.forkBlock, h.parent), number, r.headerAt)
	if sure && r.anchor.Len() > 0 {
		*kept = rota
	}
	return rota, sure
}

func (r *Replica) proposerOf(round chain.Round) chain.Key {
	return r.rotaAt(r.height.number).Proposer(round)
}
