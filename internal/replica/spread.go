package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/spread"
)

const (
	// streamersAHeight is how many of a height's proposers may send parts ahead.
	streamersAHeight = 4
	heightsStreamed  = spread.HeightsStreamed
)

// turns answers spread's questions about consensus.
type turns struct{ r *Replica }

func (t turns) Present() chain.Position {
	return chain.Position{Fork: t.r.fork, Height: t.r.height.number, Round: t.r.height.round(), Step: chain.Propose}
}

func (t turns) Set() *chain.Set { return t.r.height.set }

func (t turns) Streamers(number chain.Height) []chain.Key { return t.r.streamers(number) }

func (t turns) FirstUp(number chain.Height, round chain.Round) chain.Key {
	return t.r.firstUp(number, round)
}

func (r *Replica) streamers(number chain.Height) []chain.Key {
	if number < r.height.number || number >= r.height.number+heightsStreamed {
		return nil
	}
	rota := r.rotaAt(number)
	return rota[:min(len(rota), streamersAHeight)]
}

func (r *Replica) firstUp(number chain.Height, round chain.Round) chain.Key {
	rota := r.rotaAt(number)
	for i := range chain.Round(len(rota)) {
		if key := rota.Proposer(round + i); r.presence(key) == consensus.Up {
			return key
		}
	}
	return r.self
}

func (r *Replica) slotOf(proposer chain.Key, number chain.Height) uint64 {
	return spread.Slot(r.fork, number, proposer)
}

func (r *Replica) planner() spread.Planner {
	return spread.Planner{Relays: r.table.Relays(r.progress()), DirectBytes: r.cfg.DirectBytes}
}

func (r *Replica) sendEach(sends []spread.Send) {
	for _, send := range sends {
		r.cfg.Env.Send(send.To, send.Message)
	}
}

func (r *Replica) sendToAll(m *wire.Message) {
	if m != nil {
		r.cfg.Env.Broadcast(m)
	}
}

func (r *Replica) onPart(p *peer, m *wire.Message) {
	toAll, err := r.receiver.OnPart(p.Key, m)
	r.complain(p, err)
	r.sendToAll(toAll)
}

func (r *Replica) checkRebuiltBodies() {
	for body, ok := r.receiver.NextBody(); ok; body, ok = r.receiver.NextBody() {
		r.checkBody(body.Ref, body.Rebuild)
	}
}

func (r *Replica) checkParts() {
	if job := r.receiver.NextCheck(); job != nil {
		r.cfg.Env.Run(Parallel, job)
	}
}

func (r *Replica) forwardPayments() {
	h := r.height
	prop := r.proposalAt(h.round())
	round := spread.Round{Due: h.due, Carrying: r.carrying(), Taken: prop != nil || h.machine == nil}
	if prop != nil && prop.fresh && !prop.seen && r.chain.Batch(prop.signed.Header.Tip.ID).Stage < chainstate.Checked {
		round.Unseen = &prop.proposer
	}
	sends, coming := r.forwarder.Step(round)
	r.sendEach(sends)
	// It can't propose without the batch before, so that one's signatures come first.
	if coming.Proposer != r.self || round.Carrying || r.orphans.Fallback().Only || r.receiver.CheckingNeededPart() {
		return
	}
	if job := r.streamer.Next(coming.Height); job != nil {
		r.cfg.Env.Run(Parallel, func() func() {
			done := job()
			return func() {
				toRelays, toAll := done()
				r.sendEach(toRelays)
				r.sendToAll(toAll)
			}
		})
	}
}
