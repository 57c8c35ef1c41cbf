package spread

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
)

// A batch that is cut ahead crosses to the voters while they precommit its parent. Nobody executes it before that has committed,
// so no ledger is ever ahead of the chain. See journal/cutting-ahead.md.

// firstAfter returns the first turn of the next height.
func firstAfter(at chain.Position) chain.Position {
	return chain.Position{Fork: at.Fork, Height: at.Height + 1, Step: chain.Propose}
}

// MayCutAhead reports that the next height's batch would be a few offers.
func (s *Streamer) MayCutAhead() bool {
	next := firstAfter(s.Turns.Present())
	return (s.ahead == nil || s.ahead.at != next) && s.mayGoAhead() && s.tray.waiting+s.tray.unread(next) > 0
}

// mayGoAhead is only for offers. Runs can't be named until the parent has settled them, and need no more checks.
func (s *Streamer) mayGoAhead() bool {
	return !s.busy && len(s.runs.live) == 0 && !s.runs.traffic.isBusy() && !s.Pool.Paused() && !s.behind() && !s.tray.checking
}

// CutAhead returns the job that makes the next height's batch as one part, unless it would be empty. The ledger's head must be at the parent's parent.
func (s *Streamer) CutAhead(batch Batch, planner func() Planner) SendJob {
	s.ahead = &streamTurn{naming: naming{at: firstAfter(s.Turns.Present())}, cutAfter: batch.Parent}
	return s.cut(s.ahead, batch, planner, true)
}

// WentAhead reports that the present turn's batch was cut in the height before.
func (s *Streamer) WentAhead() bool { return s.present().cutAfter != chain.BatchRef{} }

// begin returns the turn at a position, which may have been cut ahead.
func (s *Streamer) begin(at chain.Position) *streamTurn {
	fresh, ahead := &streamTurn{naming: naming{at: at}}, s.ahead
	if ahead == nil || (ahead.at.Fork == at.Fork && ahead.at.Compare(at) > 0) {
		return fresh
	}
	s.ahead = nil
	if ahead.at == at && !ahead.givenUp && (ahead.cutAfter == s.Chain.Head().Tip || s.mayInherit(ahead)) {
		return ahead
	}
	ahead.givenUp = true
	s.tray.putBack(ahead.at)
	fresh.spent = ahead.at == at && len(ahead.layouts) > 0
	return fresh
}

// giveUpAhead leaves the offers to a batch that is cut at the usual time, if the turn was cut ahead.
func (s *Streamer) giveUpAhead(t *streamTurn) {
	if t.cutAfter != (chain.BatchRef{}) {
		t.givenUp = true
		s.tray.putBack(t.at)
	}
}

// newLineup allows for the parent's payments, if those are still among the offers.
func (s *Streamer) newLineup(batch Batch, ration ledger.Ration) *pool.Lineup {
	most := min(batch.Limit, s.mostSpelled())
	budget, binds := s.runs.traffic.offerBudget(batch.Parent, batch.Time)
	if batch.Entered != nil {
		ration.Overdrafts, ration.Openings = 2*ration.Overdrafts, 2*ration.Openings
		budget += int(s.Chain.Batch(batch.Parent.ID).Header.Count)
	}
	if binds {
		most = min(most, budget)
	}
	return s.Pool.NewLineup(batch.Time, most, ration)
}

// withoutEntered only saves bytes and checks, since voters skip what has entered. The lineup needed those payments, for their senders' later ones.
func withoutEntered(lot ledger.Lot, batch Batch) ledger.Lot {
	if batch.Entered == nil {
		return lot
	}
	ids, err := batch.Entered()
	if err != nil {
		return lot
	}
	entered := make(map[chain.Hash]bool, len(ids))
	for _, id := range ids {
		entered[id] = true
	}
	return lot.Only(func(i int) bool { return !entered[lot.IDs[i]] })
}
