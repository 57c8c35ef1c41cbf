package propose

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/reset/replay"
	"harbor.example/kestrel/internal/replica/spread"
)

// replayTries returns the instalments that may come next. due says that a fresh batch would.
func (p *Proposer) replayTries(due bool) []replay.Try {
	return p.Orphans.Replay.Turn.Tries(replay.Round{Due: due, Failed: p.slowRounds, Bytes: int(p.Upkeep.LargestWrite())})
}

// proposeInstalment proposes the first of some tries that brings the replay further. If none does, the turn goes on.
func (p *Proposer) proposeInstalment(tries []replay.Try) {
	at, parent, planner, now := p.Height.Present(), p.Chain.Head().Tip, p.Courier.Planner(), p.Now()
	early := now.Add(-p.BlockInterval()) // so that the next batch is due as if this one had not come between
	pauses := p.Orphans.Replay.Pauses()
	var built *chain.Batch
	var chosen *replay.Try
	var plan spread.Plan
	p.tryingReplay = true
	p.Orphans.Intend(now, &tries[0])
	p.Jobs.Run(jobs.Ledger, "build an instalment", func() (err error) {
		for i := 0; i < len(tries) && built == nil && (err == nil || errors.Is(err, store.ErrRefused)); i++ {
			switch chosen = &tries[i]; {
			case chosen.Plain > 0:
				if built, err = p.Store.BuildPlainReplay(parent, early, chosen.Plain, chosen.Orphans, chosen.Whole); built != nil {
					plan = planner.Batch(built)
				}
			case pauses || chosen.SetsTip():
				built, err = p.Store.BuildInstalment(parent, now, &chosen.Instalment, chosen.Orphans, chosen.Anyway)
			default:
				built, err = p.Store.BuildInstalment(parent, early, &chosen.Instalment, chosen.Orphans, chosen.Anyway)
			}
		}
		if errors.Is(err, store.ErrRefused) {
			return nil
		}
		return headstate.UnlessSettled(err)
	}, func() {
		p.tryingReplay = false
		switch {
		case built == nil:
			p.Orphans.Replay.Turn.Vain(parent, tries)
		case p.Height.Present() != at:
			p.Stored(built)
		case chosen.Plain > 0:
			p.takeTurn()
			p.endBuild(at, built, plan)
		default:
			p.takeTurn()
			p.Spread.Streamer.Close()
			p.Stored(built)
			p.Orphans.Built(&built.Header, &chosen.Instalment)
			p.sign(p.proposalOf(at, built, &wire.Proposal{Instalment: &chosen.Instalment, Evidence: chosen.Certificate}), spread.Plan{})
		}
	})
}
