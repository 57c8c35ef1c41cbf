package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/spread"
)

const heightsStreamed = spread.HeightsStreamed

func (r *Replica) openSpreading() {
	r.spread = spread.New(spread.Config{
		Genesis: r.cfg.Genesis, ChainID: r.chainID, Self: r.self, Key: r.cfg.Key, Verifier: r.cfg.Verifier,
		Clock: &r.clock, Peers: r.table, Chain: r.chain, Turns: turns{r}, Pool: r.cfg.Pool, Packer: r.cfg.Store,
		DirectBytes: r.cfg.DirectBytes, AlwaysBusy: r.cfg.AlwaysBusy, Log: r.cfg.Log,
	}, r.catchUp.Needs)
}

// turns answers spread's questions about consensus.
type turns struct{ r *Replica }

func (t turns) Present() chain.Position {
	return chain.Position{Fork: t.r.fork, Height: t.r.height.number, Round: t.r.height.round(), Step: chain.Propose}
}

func (t turns) Set() *chain.Set { return t.r.height.set }

func (t turns) Proposes(key chain.Key, at chain.Position) bool {
	h := t.r.height
	if at.Fork != t.r.fork || at.Height < h.number || at.Height >= h.number+heightsStreamed {
		return false
	}
	var first chain.Round
	if at.Height == h.number {
		first = h.round()
	}
	return at.Round >= first && at.Round <= first+roundsAhead && t.r.rotaAt(at.Height).Proposer(at.Round) == key
}

func (t turns) FirstUp(number chain.Height, round chain.Round) chain.Key {
	rota := t.r.rotaAt(number)
	for i := range chain.Round(len(rota)) {
		if key := rota.Proposer(round + i); t.r.proposerPresence(key) == consensus.Up {
			return key
		}
	}
	return t.r.self
}

func (t turns) Level() bool { return t.r.ledger.Near(t.r.carryEnd()) }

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

func (r *Replica) runBeside(job spread.Job) {
	if job != nil {
		r.jobs.Beside(job)
	}
}

func (r *Replica) runAndSend(job spread.SendJob) {
	if job == nil {
		return
	}
	r.jobs.Beside(func() func() {
		done := job()
		return func() {
			out := done()
			r.sendToAll(out.ToAll)
			r.sendEach(out.ToEach)
		}
	})
}

// onSpread takes what a message has of payments, runs and parts.
func (r *Replica) onSpread(p *peer, m *wire.Message) {
	var toAll *wire.Message
	var job spread.Job
	var err error
	switch {
	case m.Part != nil:
		toAll, job, err = r.spread.Receiver.OnPart(p.Key, m)
	case m.Bundle != nil:
		toAll, job, err = r.spread.Runs.OnBundle(p.Key, m)
	case len(m.Run) > 0:
		r.spread.Runs.OnRun(p.Key, m)
	case len(m.Checked) > 0:
		r.spread.Runs.OnChecked(p.Key, m.Checked)
	case len(m.Handed) > 0:
		r.complain(p, r.spread.Owner.OnHanded(p.Key, m.Handed))
	case len(m.Payments) > 0:
		r.complain(p, r.spread.Tray.OnOffer(p.Key, m.Payments))
	case len(m.Pulled) > 0:
		r.counters.RunsPulled += uint64(r.spread.Runs.OnPulled(p.Key, m.Pulled))
	case len(m.Lacks) > 0:
		r.spread.Runs.OnLacks(p.Key, m.Lacks)
	case len(m.WantRuns) > 0:
		r.spread.Runs.Serve(p.Key, m.WantRuns, func(answer *wire.Message) bool {
			allowed := r.budget.Allows(p.Peer)
			if allowed {
				r.answer(p, answer)
			}
			return allowed
		})
	}
	r.shun(p, &p.forgedBulk, err)
	r.sendToAll(toAll)
	r.runBeside(job)
}

func (r *Replica) checkRebuiltBodies() {
	for body, ok := r.spread.Receiver.NextBody(); ok; body, ok = r.spread.Receiver.NextBody() {
		r.checker.Check(body.Ref, body.Rebuild)
	}
}

// spreadPayments does all that is due for payments on their way. The batch being voted on comes first.
func (r *Replica) spreadPayments() {
	h, s := r.height, r.spread
	r.draftBatches()
	s.Runs.Age()
	finishing := s.Receiver.Finishing()
	r.runBeside(s.Runs.NextCheck(finishing, r.proposerOf(h.round()) == r.self))
	if !finishing {
		r.runBeside(s.Tray.NextCheck())
		r.runBeside(s.Owner.NextCheck())
	}
	r.runAndSend(s.Runs.NextResend(r.planner))
	round := r.offeringRound()
	r.sendEach(s.Witness.Next(round))
	r.runAndSend(s.Offerer.Next(round))
	r.runAndSend(s.Owner.NextBeat(r.planner))
}

func (r *Replica) offeringRound() spread.Round {
	h := r.height
	round := spread.Round{Due: h.due, NextDue: h.due.Add(r.cfg.Genesis.BlockInterval), Taken: h.machine == nil || r.proposalAt(h.round()) != nil}
	if r.paymentsOverdue() {
		round.Due = r.now
	}
	if r.carrying() || h.machine == nil {
		round.NextDue = r.now // this block may take only orphans
	}
	return round
}
