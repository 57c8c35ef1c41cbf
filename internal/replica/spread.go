package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/spread"
)

const heightsStreamed = spread.HeightsStreamed

// spreading is the machines that get payments to every validator.
type spreading struct {
	runs      *spread.Runs
	origin    *spread.Origin
	forwarder *spread.Forwarder
	streamer  *spread.Streamer
	receiver  *spread.Receiver
	sizer     *spread.Sizer
}

func (r *Replica) openSpreading() {
	shared := spread.Config{
		Genesis: r.cfg.Genesis, ChainID: r.chainID, Self: r.self, Key: r.cfg.Key, Verifier: r.cfg.Verifier,
		Clock: &r.clock, Peers: r.table, Chain: r.chain, Turns: turns{r}, Pool: r.cfg.Pool, Packer: r.cfg.Store,
		DirectBytes: r.cfg.DirectBytes, LeastRun: r.cfg.LeastRun, Log: r.cfg.Log,
	}
	r.runs = spread.NewRuns(shared)
	r.origin = spread.NewOrigin(r.runs)
	r.forwarder = spread.NewForwarder(shared, r.cfg.Pool)
	r.receiver = spread.NewReceiver(r.runs, r.catchUp.Needs)
	r.streamer = spread.NewStreamer(r.receiver)
	r.sizer = spread.NewSizer(r.cfg.Genesis.MaxBatch)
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
	return t.r.firstUp(number, round)
}

func (r *Replica) firstUp(number chain.Height, round chain.Round) chain.Key {
	rota := r.rotaAt(number)
	for i := range chain.Round(len(rota)) {
		if key := rota.Proposer(round + i); r.proposerPresence(key) == consensus.Up {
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

func (r *Replica) runBeside(job spread.Job) {
	if job != nil {
		r.cfg.Env.Run(Parallel, job)
	}
}

func (r *Replica) runAndSend(job spread.SendJob) {
	if job == nil {
		return
	}
	r.cfg.Env.Run(Parallel, func() func() {
		done := job()
		return func() {
			out := done()
			r.sendEach(out.ToRelays)
			r.sendToAll(out.ToAll)
		}
	})
}

// onSpread takes what a message has of runs and parts.
func (r *Replica) onSpread(p *peer, m *wire.Message) {
	var toAll *wire.Message
	var job spread.Job
	var err error
	switch {
	case m.Part != nil:
		toAll, job, err = r.receiver.OnPart(p.Key, m)
	case m.Bundle != nil:
		toAll, job, err = r.runs.OnBundle(p.Key, m)
	case len(m.Run) > 0:
		r.runs.OnRun(p.Key, m.Run)
	case len(m.Pulled) > 0:
		r.counters.RunsPulled += uint64(r.runs.OnPulled(p.Key, m.Pulled))
	case len(m.Lacks) > 0:
		r.runs.OnLacks(p.Key, m.Lacks)
	case len(m.WantRuns) > 0:
		r.runs.Serve(p.Key, m.WantRuns, func(answer *wire.Message) bool {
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
	for body, ok := r.receiver.NextBody(); ok; body, ok = r.receiver.NextBody() {
		r.checkBody(body.Ref, func() ([]byte, chain.Verifier, error) {
			whole, err := body.Rebuild()
			return whole, r.cfg.Verifier, err
		})
	}
}

// spreadPayments does all that is due for payments on their way. The batch being voted on comes first.
func (r *Replica) spreadPayments() {
	h := r.height
	r.draftBatches()
	r.runBeside(r.runs.NextCheck(r.receiver.Finishing(), r.proposerOf(h.round()) == r.self))
	r.runAndSend(r.runs.NextResend(r.planner))
	r.runAndSend(r.origin.Next(h.slowRounds > 0, r.sizer.Limit(), r.planner))
	r.forwardPayments()
}

func (r *Replica) forwardPayments() {
	h := r.height
	prop := r.proposalAt(h.round())
	round := spread.Round{Due: h.due, Carrying: r.carrying(), Spreading: r.origin.Spreading(), Taken: prop != nil || h.machine == nil}
	if prop != nil && prop.fresh && !prop.seen && r.chain.Batch(prop.signed.Header.Tip.ID).Stage < chainstate.Checked {
		round.Unseen = &prop.proposer
	}
	sends, coming := r.forwarder.Step(round)
	r.sendEach(sends)
	// It can't propose without the batch before, so that one comes first.
	if coming.Proposer == r.self && !round.Carrying && !r.orphans.Fallback().Only && !r.receiver.Finishing() {
		r.runBeside(r.streamer.NextCheck(coming.Height))
	}
}

// pruned follows the pool's pruning at a tip, which took some of this node's payments.
func (r *Replica) pruned(tip chain.BatchRef, ownSettled int) {
	r.cfg.Pool.LimitBacklog(r.forwarder.Settled(ownSettled, r.runs.Basis(r.sizer.Limit())))
	r.runs.Settled(tip, r.sizer.Full(int(r.chain.Batch(tip.ID).Header.Count)))
}

// sizeByCommit learns from a fresh batch that this node saw proposed. One that it only caught up on says nothing of the pace.
func (r *Replica) sizeByCommit(block chain.Header) {
	h := r.height
	if prop := r.proposalAt(h.round()); prop != nil && prop.fresh && prop.signed.Header == block {
		r.sizer.Committed(int(prop.signed.Batch.Count), r.now.Sub(max(h.due, h.roundBegan)), judge{r, h}.RoundTrip())
	}
}

// sizeByFailure learns from a round that failed although its proposer was there.
func (r *Replica) sizeByFailure(prop *proposal) {
	count := r.receiver.Streamed()
	if prop != nil && prop.fresh {
		count = int(prop.signed.Batch.Count)
	}
	r.sizer.Failed(count)
}
