package replica

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/spread"
)

const (
	// tipPatience is how long a proposer waits for its own ledger before it leaves the tip alone.
	tipPatience = 500 * time.Millisecond
	// checkPatience is how long it waits for a backlog of forwarded payments to be checked.
	checkPatience = 250 * time.Millisecond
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
	if h.valid != nil {
		h.proposed = uint64(round) + 1
		r.signProposal(&wire.Proposal{Header: h.valid.Header, Round: round, Evidence: h.valid}, spread.Plan{})
		return
	}
	due, fallback := r.reached(h.due), r.orphans.Fallback()
	if !due && !r.paymentsOverdue() && !fallback.Hurry {
		return
	}
	tip, fresh := r.nextTip()
	if fresh {
		if r.carrying() || fallback.Only || r.gathered() {
			h.proposed = uint64(round) + 1
			r.buildFresh(&wire.Proposal{Header: r.child(false), Round: round}, fallback.Only)
		}
		return
	}
	if tip == r.chain.Head().Tip && (!due || (!r.carrying() && r.nearlyHolds(tip) && !r.reached(h.due.Add(tipPatience)))) {
		return
	}
	p := &wire.Proposal{Header: r.child(r.carrying()), Round: round}
	if tip != r.chain.Head().Tip {
		p.Header.Tip, p.Evidence = tip, r.orphans.Carry().Target
	}
	h.proposed = uint64(round) + 1
	r.signProposal(p, spread.Plan{})
}

// nearlyHolds reports that the tip is worth waiting for. A proposer further behind passes
// its turn on at once, unless the others could not use it either.
func (r *Replica) nearlyHolds(tip chain.BatchRef) bool {
	b := r.chain.Batch(tip.ID)
	return !r.chain.Holds(tip) && (!b.Known() || r.chain.Holds(b.Header.ParentRef()) || r.quorumHeld()+1 < tip.Seq)
}

// gathered reports whether to stop waiting for payments. A part on its way out
// is always waited for, since voters would otherwise check it after the proposal.
func (r *Replica) gathered() bool {
	h := r.height
	if r.streamer.Busy() || (h.round() > 0 && !r.reached(h.roundBegan.Add(forwardPatience))) {
		return false
	}
	return !r.streamer.Behind() || r.reached(max(h.due, h.roundBegan).Add(checkPatience))
}

// nextTip chooses between a fresh batch, orphans, and leaving the tip where it is.
func (r *Replica) nextTip() (tip chain.BatchRef, fresh bool) {
	tip = r.chain.Head().Tip
	quorumHeld := r.quorumHeld()
	// After a failure in the carry, a block that all can vote for keeps the chain and the carry's timeout going.
	if !r.chain.Holds(tip) || quorumHeld+peers.Slack < tip.Seq || (r.carrying() && r.height.tipRefused) {
		return tip, false
	}
	carry := r.orphans.Carry()
	if !r.carrying() || carry.Done {
		return tip, true
	}
	reach := min(r.held(), r.carryEnd().Seq)
	if quorumHeld+peers.Slack < reach {
		reach = quorumHeld
	}
	if reach > tip.Seq && r.chain.Holds(carry.Path[reach-tip.Seq-1]) {
		tip = carry.Path[reach-tip.Seq-1]
	}
	return tip, false
}

func (r *Replica) buildFresh(p *wire.Proposal, owedOnly bool) {
	h, parent, now, planner := r.height, r.chain.Head().Tip, r.now, r.planner()
	// Earlier batches may have been too much to build, spread or check in time.
	shrink := min(h.slowRounds, 4)
	limit := max(r.cfg.Genesis.MaxBatch>>shrink, 1)
	streamed, lastCheck := r.streamer.Close()
	r.forwarder.KeepOwn()
	var built *chain.Batch
	var plan spread.Plan
	r.cfg.Log.Debug("building a batch", "seq", parent.Seq+1, "parts", streamed.Len())
	r.ledger.noteWorkOn(parent)
	r.run(Ledger, "build a batch", func() error {
		err := r.cfg.Books.MoveTo(parent)
		if err != nil {
			return unlessSettled(err)
		}
		selectPayments := r.cfg.Pool.SelectOwed
		if !owedOnly {
			r.cfg.Pool.Check(lastCheck >> shrink)
			selectPayments = r.cfg.Pool.Select
		}
		if built, err = r.cfg.Books.Build(parent, now, selectPayments(now, limit), limit); err != nil {
			return unlessSettled(err)
		}
		r.cfg.Pool.EndTurn()
		r.cfg.Pool.Proposed(built)
		plan = planner.Batch(built, streamed)
		return nil
	}, func() {
		if built == nil {
			return
		}
		r.markStored(built)
		if r.height == h && h.round() == p.Round {
			p.Header.Tip, p.Header.Carrying = built.Header.Ref(), false
			p.Batch = &built.Header
			plan.Describe(p)
			r.signProposal(p, plan)
		}
	})
}

func (r *Replica) signProposal(p *wire.Proposal, plan spread.Plan) {
	h, ballot := r.height, p.Vote().Ballot
	r.sign(func() (chain.Vote, error) { return r.signer.Sign(ballot) }, func(vote chain.Vote) {
		if r.height == h {
			p.Signature = vote.Signature
			r.keepProposal(p, r.self)
			toRelays, toAll := plan.Messages(wire.Message{Proposal: p})
			r.sendEach(toRelays)
			r.broadcast(toAll)
		}
	})
}

// unlessSettled drops the error of a job that the anchored state has overtaken.
func unlessSettled(err error) error {
	if errors.Is(err, store.ErrSettled) {
		return nil
	}
	return err
}
