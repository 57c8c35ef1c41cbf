// Package judge answers the consensus machine's questions: whether a block is valid, whether a first proposal of it
// is welcome, and how long its proposer and its batch are worth waiting for.
package judge

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/checker"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/duty/admit"
	"harbor.example/kestrel/internal/replica/duty/heartbeat"
	"harbor.example/kestrel/internal/replica/duty/mandate"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/pace"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Peers   *peers.Table
	Spread  spread.Machines
	CatchUp *catchup.Machine
	Checker *checker.Checker
	Upkeep  *upkeep.Machine
	Ledger  *headstate.Machine

	Height   *height.Current
	Orphans  *orphans.Orphans
	Progress *progress.Meter
	Admit    *admit.Gate
	Mandates *mandate.Mandates
	Heart    *heartbeat.Heart
}

// A Judge implements consensus.Judge.
type Judge struct {
	Config
	wanted chain.BatchRef
}

// Wanted returns the tip that the consensus machine is waiting to have checked, or zero.
func (j *Judge) Wanted() chain.BatchRef { return j.wanted }

// ForgetWanted comes before the consensus machine puts its questions again.
func (j *Judge) ForgetWanted() { j.wanted = chain.BatchRef{} }

// Proposed returns the block that is proposed in a round.
func (j *Judge) Proposed(round chain.Round) (chain.Hash, bool) {
	if prop := j.Height.ProposalAt(round); prop != nil {
		return prop.Hash, true
	}
	return chain.Hash{}, false
}

// ProposerPresence says whether a round's proposer is worth waiting for.
func (j *Judge) ProposerPresence(round chain.Round) consensus.Presence {
	proposer := j.Height.ProposerOf(round)
	presence := j.Progress.ProposerPresence(proposer)
	if presence == consensus.Up && j.Height.HasGivenUpFirstTurn(round) {
		return consensus.Gone
	}
	if presence == consensus.Up && j.Spread.Receiver.Streaming(proposer) {
		return consensus.Streaming
	}
	if presence == consensus.Gone && j.Prompt() && !j.Carrying() && j.IsGone(proposer) {
		return consensus.Silent
	}
	return presence
}

// IsGone reports that a validator has not been heard from for a while.
func (j *Judge) IsGone(key chain.Key) bool {
	return j.Progress.Presence(key) == consensus.Gone || (j.Prompt() && j.Peers.Unheard(key))
}

// Abstains matters among deputies, where a restart ends a word at once and so can split the voters on whose turn it is.
func (j *Judge) Abstains(key chain.Key) bool {
	p := j.Peers.Get(key)
	return p != nil && !p.Status.Voting && p.Status.Fork == j.Fork() && p.Status.Height+1 == j.Height.Number && j.Height.HasDeputies()
}

// Prompt reports that all validators keep a pulse.
func (j *Judge) Prompt() bool { return j.Anchor.Allows(release.Pulses) }

// PassesOver reports that a proposer gets no time although it may be there, so that its turn shows nothing of the voters.
func (j *Judge) PassesOver(proposer chain.Key) bool {
	return j.Prompt() && j.Progress.ProposerPresence(proposer) == consensus.Gone && j.Progress.Presence(proposer) != consensus.Gone
}

// RoundTrip is what timeouts are stretched to fit.
func (j *Judge) RoundTrip() time.Duration { return j.Heart.RoundTrip() }

// Valid says whether this node has checked all that a block adds.
func (j *Judge) Valid(hash chain.Hash) consensus.Verdict {
	block, ok := j.Height.Evidence.Candidate(hash)
	if !ok {
		return consensus.Undecided
	}
	if block.Tip == j.Chain.Head().Tip {
		return consensus.Accept // needs only headers, so cold nodes can vote
	}
	b := j.Chain.Batch(block.Tip.ID)
	if !block.Carrying && j.Mandates.Doubts(block.Tip.ID) && j.Mandates.AwaitsConfirmation() {
		return consensus.Undecided // its proposer may have read the anchor's log a moment sooner
	}
	if b.Known() && (b.Stage == chainstate.Invalid || b.Header.Seq != block.Tip.Seq || (!block.Carrying && b.Header.Parent != j.Chain.Head().Tip.ID)) {
		return consensus.Refuse
	}
	needsReplay := block.Carrying || !j.Chain.Holds(j.Chain.Head().Tip) || j.Progress.AwaitsHistory()
	if valid := j.Height.Evidence.Valid(); needsReplay && valid != nil && valid.Header == block {
		return consensus.Accept // a quorum has answered for it, and a lock on it must not wait for a replay
	}
	if !block.Carrying && j.Progress.AwaitsHistory() {
		return consensus.Undecided
	}
	held := b.OnDisk()
	if block.Carrying {
		held = j.Chain.Holds(block.Tip) // a loan may stand in for the orphans, but never for a fresh batch
	}
	if !held {
		j.wanted = block.Tip
		return j.progressOf(b, block.Carrying || j.Height.Evidence.Backs(block.Tip))
	}
	if _, found := j.Chain.Between(j.Chain.Head().Tip, block.Tip); found != chainstate.Linked {
		return consensus.Refuse
	}
	return consensus.Accept
}

// progressOf says how far this node is from having checked a batch.
func (j *Judge) progressOf(b chainstate.Batch, vouched bool) consensus.Verdict {
	if !b.Known() || j.CatchUp.Paused() || j.Upkeep.Disk().Full {
		return consensus.Undecided
	}
	link := func(b chainstate.Batch) pace.Link {
		return pace.Link{
			Here:    b.InHand() || (b.Stage == chainstate.Missing && j.Spread.Receiver.Assembled(b.Header.Ref())),
			Follows: b.Known() && j.Chain.Holds(b.Header.ParentRef()),
		}
	}
	ref, round := b.Header.Ref(), j.Height.Round()
	next, _ := j.CatchUp.Next()
	return pace.Fetch{
		Tip: link(b), Parent: link(j.Chain.Batch(b.Header.Parent)), NextHere: link(j.Chain.Batch(next.ID)).Here,
		Vouched: vouched, LaterRound: round > 0,
		NearlyChecked: func() bool { return j.nearlyChecked(b) },
		Arriving: func() bool {
			return j.Spread.Receiver.Arriving(ref) || j.CatchUp.Pulling(ref, j.Height.ProposerOf(round))
		},
	}.Verdict()
}

// nearlyChecked reports that no more than a lot's work is left on a batch that is all here.
func (j *Judge) nearlyChecked(b chainstate.Batch) bool {
	ref, count := b.Header.Ref(), int(b.Header.Count)
	if effort, inParts := j.Spread.Receiver.EffortLeft(ref); inParts {
		return effort <= spread.Lot
	}
	signatures := count
	if left, long := j.Checker.SignaturesLeft(ref); long {
		signatures = left
	} else if b.Stage >= chainstate.Checked {
		signatures = 0
	}
	return spread.Effort(signatures, count) <= spread.Lot
}
