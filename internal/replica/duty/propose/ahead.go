package propose

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/pace"
	"harbor.example/kestrel/internal/replica/spread"
)

// CutAhead sends the next height's batch, if that is this node's turn, once a quorum has prevoted this one's. Among quick
// blocks it then reaches the voters about as they commit. Anything but a plain batch of payments waits for the commit.
func (p *Proposer) CutAhead() {
	h, head := p.Height.State, p.Chain.Head()
	valid := h.Evidence.Valid()
	if valid == nil || !p.Height.Ceding.Quick() || p.Height.ProposerAt(h.Number+1, 0) != p.Self || !p.Spread.Streamer.MayCutAhead() {
		return
	}
	tip := valid.Header.Tip
	if tip == head.Tip || valid.Header.Cursor != head.Cursor || !p.Chain.Holds(tip) || !p.Ledger.RestsAtHead() || !p.paymentsComeNext() || !p.mayProposeByPart() {
		return
	}
	parent := p.Chain.Batch(tip.ID).Header
	next := pace.Start{Head: pace.Head{TipTime: parent.Time}, Now: p.Now(), Interval: p.BlockInterval()}
	if parent.Count == 0 || !p.Clock.Reached(next.Opens()) {
		return
	}
	p.Log.Debug("batch due", "seq", tip.Seq+1, "ahead", true)
	batch := spread.Batch{Parent: tip, Time: p.Now(), Limit: p.Spread.Streamer.Limit(0), Proposes: true}
	batch.Entered = func() ([]chain.Hash, error) {
		stored, err := p.Store.Batch(tip.ID)
		if err != nil {
			return nil, err
		}
		return stored.IDs(p.ChainID), nil
	}
	p.Courier.RunAndSend(p.Spread.Streamer.CutAhead(batch, p.Courier.Planner))
}

// StreamAsHeir begins this node's batch while the proposers before it are still waited for, or being passed over.
func (p *Proposer) StreamAsHeir() {
	h := p.Height.State
	if p.Spread.Tray.Len() == 0 || p.Height.ProposalAt(h.Round()) != nil || h.Evidence.Valid() != nil || p.slowRounds > 0 || p.Carrying() || p.Now() < h.Opens {
		return
	}
	if p.Ledger.RestsAtHead() && p.paymentsComeNext() {
		p.Courier.RunAndSend(p.Spread.Streamer.PartAsHeir(p.comingBatch(p.Now()), p.Courier.Planner))
	}
}

// paymentsComeNext reports that neither the anchor's log nor a replay calls for anything. The ledger must be at the head.
func (p *Proposer) paymentsComeNext() bool {
	_, changeDue := p.Mandates.DueChange()
	return !changeDue && !p.Mandates.MovesNext() && p.mayStream() && !p.Orphans.Replay.AwaitsReview() &&
		!p.Progress.AwaitsHistory() && !p.Upkeep.Disk().Full
}

// mayProposeByPart reports that voters could tell this node's block from its batch, and would vote on that.
func (p *Proposer) mayProposeByPart() bool {
	return p.Height.Ceding.Quick() && p.Height.Round() == 0 && !p.Admit.HasRipe()
}
