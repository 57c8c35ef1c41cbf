package propose

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
)

// attempts are those of one height.
type attempts struct {
	// proposed is one more than the last round that this node began a proposal for.
	proposed uint64
	// tipRefused means that a proposal to move the tip has failed at this height.
	tipRefused bool
	// wokeAt is when payments ended the chain's rest, or zero.
	wokeAt chain.Time
	setbacks
}

// setbacks are the failures of the next batch. They outlast an idle block that one of them has
// brought, or a liar that says it lacks the ledger could keep every remedy from being tried.
type setbacks struct {
	// slowRounds have failed although their proposer was there.
	slowRounds int
	// plain says that the batch goes whole, since even confirmed runs have just failed, or would be too much for a swamped validator.
	plain bool
}

// EnterHeight is told whether the new head is an idle block, outside a carry.
func (p *Proposer) EnterHeight(afterIdle bool) {
	last := p.attempts
	p.attempts = attempts{}
	if last.tipRefused && afterIdle {
		p.setbacks = last.setbacks
	}
}

// takeTurn keeps this node from beginning a second proposal in the present round.
func (p *Proposer) takeTurn() { p.proposed = uint64(p.Height.Round()) + 1 }

// RoundFailed takes a round that has ended with no commit, whoever proposed in it.
func (p *Proposer) RoundFailed(round chain.Round) {
	prop := p.Height.ProposalAt(round)
	if proposer := p.Height.ProposerOf(round); prop != nil || p.Progress.ProposerPresence(proposer) == consensus.Up {
		p.slowRounds++
		p.plain = p.slowRounds > 1 && p.Spread.Receiver.NamedRuns(p.Height.Position(round, chain.Propose)) || p.Spread.Streamer.RunsWouldSwamp(p.slowRounds)
		p.Log.Info("a round failed", "fork", p.Fork(), "height", p.Height.Number, "round", round, "proposer", proposer, "proposal_seen", prop != nil)
	}
	p.tipRefused = p.tipRefused || (prop != nil && prop.Signed.Header.Tip != p.Chain.Head().Tip)
	if prop != nil && prop.Proposer == p.Self && prop.Signed.Instalment != nil {
		p.Orphans.Replay.Turn.Failed(prop.Signed.Instalment)
	}
}
