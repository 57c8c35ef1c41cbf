package propose

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/spread"
)

// proposeFresh is told whether it is too early for a batch of payments.
func (p *Proposer) proposeFresh(early bool) {
	streams := p.streams()
	if (streams || p.Mandates.MayBeDue() || p.Orphans.Replay.MayOwe()) && !p.Ledger.RestsAtHead() {
		return
	}
	change, due := p.Mandates.DueChange()
	if p.Orphans.LacksCensus() && (due || p.Mandates.MovesNext()) {
		if !p.Spread.Streamer.Busy() {
			p.proposeInstalment(p.Orphans.Census())
		}
		return
	}
	if due && !p.Spread.Streamer.Busy() {
		p.proposeChange(change)
		return
	}
	if p.Mandates.MovesNext() {
		if !p.Spread.Streamer.Busy() {
			p.proposeMovements()
		}
		return
	}
	if tries := p.replayTries(!early); len(tries) > 0 {
		if !p.Spread.Streamer.Busy() {
			p.proposeInstalment(tries)
		}
		return
	}
	if early || p.Orphans.Replay.AwaitsReview() || p.Spread.Streamer.Busy() || !p.gathered() {
		p.streamAhead()
		return
	}
	p.takeTurn()
	p.Log.Debug("batch due", "seq", p.Chain.Head().Tip.Seq+1, "late", p.Now().Sub(p.due()), "streamed", streams, "limit", p.Spread.Streamer.Limit(p.slowRounds))
	if streams {
		batch := p.comingBatch(p.Now())
		batch.ReadyBy, batch.Proposes = p.turnBegan().Add(proposeBy+mostOverrun), p.mayProposeByPart()
		p.Courier.RunAndSend(p.Spread.Streamer.LastPart(batch, p.Courier.Planner))
	} else {
		p.buildFresh()
	}
}

// streams reports that this node's batch goes in parts of runs and offers, which can't leave out the rival of a revoked payment.
func (p *Proposer) streams() bool { return p.mayStream() && p.Spread.Streamer.Streams() }

func (p *Proposer) mayStream() bool {
	return !p.plain && !p.Orphans.Replay.Pauses() && !p.Orphans.Replay.Recalls() && !p.Orphans.Replay.ReservedLately() && p.Orphans.CarryEnd() == p.Chain.Head().Tip
}

func (p *Proposer) comingBatch(at chain.Time) spread.Batch {
	return spread.Batch{Parent: p.Chain.Head().Tip, Time: at, Limit: p.Spread.Streamer.Limit(p.slowRounds), FailedRounds: p.slowRounds}
}

func (p *Proposer) streamAhead() {
	if p.Ledger.RestsAtHead() && !p.awaitsPayments() && p.streams() {
		p.Courier.RunAndSend(p.Spread.Streamer.NextPart(p.comingBatch(max(p.freshDue(), p.Now())), p.Courier.Planner))
	}
}

// gathered reports whether to stop waiting for payments.
func (p *Proposer) gathered() bool {
	h := p.Height.State
	// A turn that is passed over sends its payments on with the votes against it.
	offersTrail := p.slowRounds > 0 || !p.Anchor.Allows(release.Pulses)
	if h.Round() > 0 && offersTrail && !p.Carrying() && !p.Clock.Reached(h.RoundBegan.Add(forwardPatience)) {
		return false
	}
	began := p.turnBegan()
	// Witnesses can't know a new fork's turns ahead, so their word may trail the reports.
	if p.Carrying() && p.Spread.Runs.Unwitnessed() && !p.Clock.Reached(began.Add(forwardPatience)) {
		return false
	}
	if p.streams() && p.Spread.Streamer.Backlogged() {
		// Voters wait only so long after the last part, so that does not go ahead of the ledger either.
		return p.Clock.Reached(began.Add(min(spread.WorkInATurn, proposeBy-p.Spread.Streamer.TimeToEnd()))) && !p.Spread.Streamer.OutrunsLedger()
	}
	unready := p.Spread.Offerer.Owes() || (!p.Carrying() && p.Spread.Streamer.Unready(began))
	return !unready || p.Clock.Reached(began.Add(p.checkPatience()))
}

// checkPatience is how long to wait for payments to be checked. Those that are left out lose only the time to the next batch.
func (p *Proposer) checkPatience() time.Duration {
	if p.Spread.Runs.Lagging() {
		return longestCheckWait
	}
	return min(max(p.BlockInterval(), chain.DefaultBlockInterval)/4, longestCheckWait)
}

// freshDue is when the present round's fresh batch is due. The one that ends a carry is due at once.
func (p *Proposer) freshDue() chain.Time {
	if p.Carrying() {
		return p.Height.RoundBegan
	}
	return max(p.due(), p.Height.RoundBegan)
}

// turnBegan is the time from which voters count their wait for the present round's fresh batch.
func (p *Proposer) turnBegan() chain.Time {
	if p.PaymentsOverdue() {
		return p.Height.RoundBegan
	}
	return p.freshDue()
}
