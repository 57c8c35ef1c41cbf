package propose

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/spread"
)

func (p *Proposer) buildFresh() {
	at, coming, planner := p.Height.Present(), p.comingBatch(p.Now()), p.Courier.Planner()
	parent, now, limit := coming.Parent, coming.Time, coming.Limit
	most, others := p.Spread.Streamer.Whole(coming)
	ration, doneReading := p.Spread.Streamer.OfferedRation(coming), func() {}
	if p.Orphans.Replay.Recalls() {
		most = 0
	}
	var built *chain.Batch
	var plan spread.Plan
	p.Ledger.NoteWorkOn(parent)
	p.Jobs.Run(jobs.Ledger, "build a batch", func() error {
		var lots []ledger.Lot
		lots, doneReading = others()
		err := p.Store.MoveTo(parent)
		if err != nil {
			return headstate.UnlessSettled(err)
		}
		lineup := p.Pool.NewLineup(now, most, ration)
		lineup.Add(lots...)
		built, err = p.Store.BuildFrom(parent, now, limit, &store.Serving{Lot: ledger.NewLot(p.ChainID, lineup.Take(), nil), Ration: &ration})
		if err != nil {
			return headstate.UnlessSettled(err)
		}
		plan = planner.Batch(built)
		return nil
	}, func() {
		doneReading()
		p.endBuild(at, built, plan)
	})
}

func (p *Proposer) proposeChange(change chain.LedgerChange) {
	p.proposeForAnchor("build a change of the rules", func(parent chain.BatchRef) (*chain.Batch, error) { return p.Store.Amend(parent, change) })
}

func (p *Proposer) proposeMovements() {
	fork, at := p.Fork(), p.Now().Add(-p.BlockInterval()) // so that the next batch is due as if this one had not come between
	p.proposeForAnchor("build a batch of movements", func(parent chain.BatchRef) (*chain.Batch, error) {
		return p.Store.BuildMovements(parent, fork, at)
	})
}

// proposeForAnchor proposes a batch that the anchor's log calls for.
func (p *Proposer) proposeForAnchor(job string, build func(parent chain.BatchRef) (*chain.Batch, error)) {
	at, parent, planner := p.Height.Present(), p.Chain.Head().Tip, p.Courier.Planner()
	p.takeTurn()
	var built *chain.Batch
	var plan spread.Plan
	p.Jobs.Run(jobs.Ledger, job, func() error {
		batch, err := build(parent)
		if err == nil && batch != nil {
			built, plan = batch, planner.Batch(batch)
		}
		return headstate.UnlessSettled(err)
	}, func() { p.endBuild(at, built, plan) })
}

// endBuild proposes a batch that was built whole, if there is one.
func (p *Proposer) endBuild(at chain.Position, built *chain.Batch, plan spread.Plan) {
	if p.Height.Present() == at {
		p.Spread.Streamer.Close()
	}
	if built != nil {
		p.Stored(built)
		p.ProposeBuilt(at, built, plan)
	}
}

// ProposeBuilt proposes a batch that is stored, unless its round has passed.
func (p *Proposer) ProposeBuilt(at chain.Position, built *chain.Batch, plan spread.Plan) {
	if p.Height.Present() != at {
		return
	}
	proposal := p.proposalOf(at, built, &wire.Proposal{})
	if plan.Proposed {
		proposal.Header = p.Height.ChildWith(built.Header.Ref()) // a registration that has come since can wait for the next block
	}
	plan.Describe(proposal)
	p.sign(proposal, plan)
}

// proposalOf fills a proposal in with the block of a fresh batch.
func (p *Proposer) proposalOf(at chain.Position, built *chain.Batch, proposal *wire.Proposal) *wire.Proposal {
	proposal.Header, proposal.Round, proposal.Batch = p.Admit.Child(false), at.Round, &built.Header
	proposal.Header.Tip, proposal.Header.Carrying = built.Header.Ref(), false
	return proposal
}
