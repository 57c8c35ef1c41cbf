package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// lendable returns the end of the carry if this node can vouch for it, and otherwise zero.
func (r *Replica) lendable() chain.BatchRef {
	if !r.carrying() || r.replaying() || r.chain.Batch(r.carryEnd().ID).Stage != chainstate.Stored {
		return chain.BatchRef{}
	}
	return r.carryEnd()
}

// lend serves a piece of the head state, to validators only, since no quorum waits for anyone else.
func (r *Replica) lend(p *peer, want wire.Want) {
	serve := func(view *store.View) {
		r.serveFromDisk(p, func(m *wire.Message) (err error) {
			m.Piece, err = view.Piece(want.Count)
			return err
		})
	}
	if tip := r.lendable(); !p.Guest() && r.lender.Request(p.Key, want.ID, tip, serve) {
		r.ledger.Freeze(tip, r.lender.Froze)
	}
}
