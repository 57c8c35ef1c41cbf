package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/proposals"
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
	return at.Round >= first && at.Round <= first+proposals.RoundsAhead && t.r.rotaAt(at.Height).Proposer(at.Round) == key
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

func (t turns) Interval() time.Duration { return t.r.blockInterval() }

func (r *Replica) planner() spread.Planner {
	return spread.Planner{Relays: r.table.Relays(r.progress()), DirectBytes: r.cfg.DirectBytes}
}

func (r *Replica) sendEach(sends []spread.Send) {
	for _, send := range sends {
		r.net.Send(send.To, send.Message)
	}
}

func (r *Replica) sendToAll(m *wire.Message) {
	if m != nil {
		r.net.Broadcast(m)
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
	if !r.inMesh() {
		return
	}
	held := r.carrying() && r.orphans.Carry.AwaitsOnlyTheSilent()
	if held {
		s.Owner.NoteHold()
	}
	finishing := s.Receiver.Finishing() || r.worksOnLateBlock()
	r.runBeside(s.Runs.NextCheck(finishing, r.proposerOf(h.round()) == r.self))
	if !finishing {
		r.runBeside(s.Tray.NextCheck())
		r.runBeside(s.Owner.NextCheck())
	}
	r.runAndSend(s.Runs.NextResend(r.planner))
	round := r.offeringRound()
	r.sendEach(s.Witness.Next(round))
	if !r.tree.Role().Follows() {
		if !held || !s.Owner.AwaitsOwners() { // or each idle block's proposer would check the backlog for nothing
			r.runAndSend(s.Offerer.Next(round))
		}
		r.runAndSend(s.Owner.NextBeat(r.planner))
	}
}

// worksOnLateBlock reports that the cores have work which a block is waiting for, past its time.
// Checks of later payments would slow that, and the votes will leave them time.
func (r *Replica) worksOnLateBlock() bool {
	return r.now >= r.height.due && turns{r}.Level() && (r.ledger.Moving() || r.spread.Streamer.Busy() || r.spread.Receiver.Drafting())
}

func (r *Replica) offeringRound() spread.Round {
	h := r.height
	round := spread.Round{Due: h.due, NextDue: h.due.Add(r.blockInterval()), Taken: h.machine == nil || r.proposalAt(h.round()) != nil}
	if r.paymentsOverdue() {
		round.Due = r.now
	}
	if r.carrying() || h.machine == nil {
		round.NextDue = r.now // this block may take only orphans
	}
	if r.carrying() {
		round.After = r.carryEnd().Seq
	}
	return round
}
