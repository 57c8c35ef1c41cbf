package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/spread"
)

const (
	// tipPatience is how long a proposer waits for its own ledger before it leaves the tip alone.
	tipPatience = 500 * time.Millisecond
	// checkPatience is how long it waits for a backlog of payments to be checked.
	checkPatience = 250 * time.Millisecond
	// It streams a backlog for up to streamPatience, since votes and the ledger's move take about as long whatever
	// the batch. But it aims to propose by proposeBy, which leaves slower voters half a second.
	streamPatience = 700 * time.Millisecond
	proposeBy      = time.Second
	// mostOverrun is how far past that its last part may take it, if its pace has fallen.
	mostOverrun = 200 * time.Millisecond
	// forwardPatience lets payments reach a proposer that stands in after a failed round.
	forwardPatience = 120 * time.Millisecond
)

// propose makes this node's proposal, if it is its turn and the time has come.
func (r *Replica) propose() {
	h := r.height
	round := h.round()
	if r.proposerOf(round) != r.self || h.proposed > uint64(round) || !h.machine.AwaitsProposal() {
		return
	}
	if valid := h.evidence.Valid(); valid != nil {
		h.proposed = uint64(round) + 1
		r.signProposal(&wire.Proposal{Header: valid.Header, Round: round, Evidence: valid}, spread.Plan{})
		return
	}
	due, fallback := r.reached(h.due), r.orphans.Fallback.Demands()
	if !due && !r.paymentsOverdue() && !fallback.Hurry && !r.movesNext() {
		r.streamAhead()
		return
	}
	tip, evidence, fresh := r.nextTip()
	if fresh {
		r.proposeFresh(fallback.Only)
		return
	}
	if tip == r.chain.Head().Tip && !r.holdsOthersUp() && !r.opensIdle() && (!due || (!r.carrying() && r.nearlyHolds(tip) && !r.reached(h.due.Add(tipPatience)))) {
		return
	}
	p := &wire.Proposal{Header: r.child(r.carrying()), Round: round}
	if tip != r.chain.Head().Tip {
		p.Header.Tip, p.Evidence = tip, evidence
		r.orphans.disputed = false
	}
	h.proposed = uint64(round) + 1
	r.signProposal(p, spread.Plan{})
}

// holdsOthersUp reports that payments are overdue, and that the next height could bring them where this proposer can't.
// An idle block then passes the turn on in three hops, without waiting to be due.
func (r *Replica) holdsOthersUp() bool {
	tip := r.chain.Head().Tip
	if r.idleAfterFailure() {
		return true
	}
	return r.paymentsOverdue() && r.carryEnd() == tip && !r.chain.Holds(tip) && !r.nearlyHolds(tip) && r.quorumHeld() >= tip.Seq
}

// opensIdle reports that the block after the fork block, which promise 5 times, would gain no batch by waiting to be due.
func (r *Replica) opensIdle() bool {
	forkBlock, _ := r.anchor.ForkBlock(r.fork)
	return r.chain.Head() == forkBlock && r.orphans.Carry.AwaitsOnlyTheSilent()
}

// nearlyHolds reports that the tip is worth waiting for. A proposer further behind passes
// its turn on at once, unless the others could not use it either.
func (r *Replica) nearlyHolds(tip chain.BatchRef) bool {
	b := r.chain.Batch(tip.ID)
	return !r.chain.Holds(tip) && (!b.Known() || r.chain.Holds(b.Header.ParentRef()) || r.quorumHeld()+1 < tip.Seq)
}

// streams reports that this node's batch goes in parts of runs and offers, which have no place for the fallback's payments.
func (r *Replica) streams() bool {
	return !r.height.plain && !r.orphans.Fallback.Demands().Only && r.cfg.Pool.Owed() == 0 && r.carryEnd() == r.chain.Head().Tip && r.spread.Streamer.Streams()
}

// ledgerIsReady reports that the ledger and the pool have followed the head's batch.
func (r *Replica) ledgerIsReady() bool { return r.ledger.RestsAt(r.chain.Head().Tip) }

func (r *Replica) comingBatch(at chain.Time) spread.Batch {
	// Earlier batches may have been too much to build, spread or check in time.
	limit := max(r.cfg.Pool.Rules().MaxBatch>>min(r.height.slowRounds, 4), 1)
	return spread.Batch{Parent: r.chain.Head().Tip, Time: at, Limit: min(limit, r.fallbackLimit()), FailedRounds: r.height.slowRounds}
}

func (r *Replica) streamAhead() {
	if r.ledgerIsReady() && r.streams() {
		r.runAndSend(r.spread.Streamer.NextPart(r.comingBatch(max(r.freshDue(), r.now)), r.planner))
	}
}

// freshDue is when the present round's fresh batch is due. The one that ends a carry is due at once.
func (r *Replica) freshDue() chain.Time {
	if r.carrying() {
		return r.height.roundBegan
	}
	return max(r.height.due, r.height.roundBegan)
}

// turnBegan is the time from which voters count their wait for the present round's fresh batch.
func (r *Replica) turnBegan() chain.Time {
	if r.paymentsOverdue() {
		return r.height.roundBegan
	}
	return r.freshDue()
}

func (r *Replica) proposeFresh(owedOnly bool) {
	h, streams := r.height, r.streams()
	if (streams || r.ledgerChanges.begun > 0 || r.mayLackMovements(r.escrow.confirmed)) && !r.ledgerIsReady() {
		return
	}
	if change, due := r.dueChange(); due && !r.spread.Streamer.Busy() {
		r.proposeChange(change)
		return
	}
	if r.movesNext() {
		if !r.spread.Streamer.Busy() {
			r.proposeMovements()
		}
		return
	}
	if r.nameOrphans() {
		return
	}
	if r.spread.Streamer.Busy() || (!owedOnly && !r.gathered()) {
		r.streamAhead()
		return
	}
	h.proposed = uint64(h.round()) + 1
	r.cfg.Log.Debug("batch due", "seq", r.chain.Head().Tip.Seq+1, "late", r.now.Sub(h.due), "streamed", streams)
	if streams {
		batch := r.comingBatch(r.now)
		batch.ReadyBy = r.turnBegan().Add(proposeBy + mostOverrun)
		r.runAndSend(r.spread.Streamer.LastPart(batch, r.planner))
	} else {
		r.buildFresh(owedOnly)
	}
}

// gathered reports whether to stop waiting for payments.
func (r *Replica) gathered() bool {
	h := r.height
	if h.round() > 0 && !r.carrying() && !r.reached(h.roundBegan.Add(forwardPatience)) {
		return false
	}
	began := r.freshDue()
	// Witnesses can't know a new fork's turns ahead, so their word may trail the reports.
	if r.carrying() && r.spread.Runs.Unwitnessed() && !r.reached(began.Add(forwardPatience)) {
		return false
	}
	if r.streams() && r.spread.Streamer.Backlogged() {
		// Voters wait only so long after the last part, so that does not go ahead of the ledger either.
		return r.reached(r.turnBegan().Add(min(streamPatience, proposeBy-r.spread.Streamer.TimeToEnd()))) && !r.spread.Streamer.OutrunsLedger()
	}
	unready := r.spread.Offerer.Owes() || (!r.carrying() && r.spread.Streamer.Unready(began))
	return !unready || r.reached(began.Add(checkPatience))
}

// idleAfterFailure reports that a block which all can vote for is due. In a carry that keeps the chain and the carry's
// timeout going. After one, the quorum may need a validator that lacks the ledger, whatever the others claim to hold,
// or one that refuses batches for the fallback's sake.
func (r *Replica) idleAfterFailure() bool {
	return r.height.tipRefused && (r.carrying() || r.orphans.Fallback.Guard.MayBeRefused() || r.table.AnyLacks(r.progress(), r.chain.Head().Tip.Seq))
}

// nextTip chooses between a fresh batch, orphans, and leaving the tip where it is.
func (r *Replica) nextTip() (tip chain.BatchRef, evidence *chain.Certificate, fresh bool) {
	tip = r.chain.Head().Tip
	quorumHeld := r.quorumHeld()
	if quorumHeld+peers.Slack < tip.Seq || r.idleAfterFailure() {
		return tip, nil, false
	}
	if demanded, cert := r.orphans.Carry.Demanded(); cert != nil {
		return demanded, cert, false
	}
	carry := r.orphans.Carry.Progress()
	if !r.carrying() || carry.Done {
		return tip, nil, r.chain.Holds(tip) && !r.awaitsHistory() && !r.upkeep.Disk().Full
	}
	// A carry is only a header, so a proposer need not hold what a quorum does.
	reach := r.carryHeld()
	// Whoever proposed a fresh batch is fetching nothing, and may learn of these orphans only from a proposal.
	if quorumHeld > reach || (quorumHeld+peers.Slack < reach && !r.orphans.disputed) {
		reach = quorumHeld
	}
	reach = min(reach, tip.Seq+uint64(carry.Open))
	if reach > tip.Seq {
		tip = carry.Path[reach-tip.Seq-1]
	}
	return tip, carry.Target, false
}

func (r *Replica) buildFresh(owedOnly bool) {
	at, coming, planner := turns{r}.Present(), r.comingBatch(r.now), r.planner()
	parent, now, limit := coming.Parent, coming.Time, coming.Limit
	most, others := r.spread.Streamer.Whole(coming)
	ration, doneReading := r.spread.Streamer.OfferedRation(coming), func() {}
	if owedOnly {
		most = 0
	}
	var built *chain.Batch
	var plan spread.Plan
	r.ledger.NoteWorkOn(parent)
	r.jobs.Run(Ledger, "build a batch", func() error {
		var lots []ledger.Lot
		lots, doneReading = others()
		err := r.cfg.Store.MoveTo(parent)
		if err != nil {
			return headstate.UnlessSettled(err)
		}
		owed, rest := r.cfg.Pool.Select(now, limit, most, ration, lots)
		built, err = r.cfg.Store.BuildFrom(parent, now, limit,
			&store.Serving{Lot: ledger.NewLot(r.chainID, owed, nil)},
			&store.Serving{Lot: ledger.NewLot(r.chainID, rest, nil), Ration: &ration})
		if err != nil {
			return headstate.UnlessSettled(err)
		}
		plan = planner.Batch(built)
		return nil
	}, func() {
		doneReading()
		r.endBuild(at, built, plan)
	})
}

// endBuild proposes a batch that was built whole, if there is one.
func (r *Replica) endBuild(at chain.Position, built *chain.Batch, plan spread.Plan) {
	if (turns{r}).Present() == at {
		r.spread.Streamer.Close()
	}
	if built != nil {
		r.markStored(built)
		r.proposeBuilt(at, built, plan)
	}
}

func (r *Replica) proposeBuilt(at chain.Position, built *chain.Batch, plan spread.Plan) {
	if (turns{r}).Present() != at {
		return
	}
	p := &wire.Proposal{Header: r.child(false), Round: at.Round, Batch: &built.Header}
	p.Header.Tip, p.Header.Carrying = built.Header.Ref(), false
	plan.Describe(p)
	r.signProposal(p, plan)
}

func (r *Replica) signProposal(p *wire.Proposal, plan spread.Plan) {
	h, ballot := r.height, p.Vote().Ballot
	r.signing.Sign(ballot, func(vote chain.Vote) {
		if r.height == h {
			p.Signature = vote.Signature
			r.proposals.Keep(p, r.self)
			toRelays, toAll := plan.Messages(wire.Message{Proposal: p})
			r.sendEach(toRelays)
			r.broadcast(toAll)
		}
	})
}
