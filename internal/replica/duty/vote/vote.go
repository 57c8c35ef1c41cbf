// Package vote runs one height after another. It steps the consensus machine, has its ballots signed and sent,
// and moves the head on each commit certificate.
package vote

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/duty/admit"
	"harbor.example/kestrel/internal/replica/duty/heartbeat"
	"harbor.example/kestrel/internal/replica/duty/judge"
	"harbor.example/kestrel/internal/replica/duty/mandate"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/permit"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/duty/propose"
	"harbor.example/kestrel/internal/replica/duty/verify"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/proposals"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/startup"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	BlockLog  *blocklog.Log
	Signing   *signer.Queue
	Start     *startup.Machine
	Freshness *startup.Freshness
	Peers     *peers.Table
	Net       *network.Network
	Tree      *follow.Tree
	Proposals *proposals.Table
	Spread    spread.Machines

	Height   *height.Current
	Permit   *permit.Permit
	Checks   *verify.Checks
	Orphans  *orphans.Orphans
	Progress *progress.Meter
	Admit    *admit.Gate
	Mandates *mandate.Mandates
	Heart    *heartbeat.Heart
	Propose  *propose.Proposer
	Judge    *judge.Judge

	// Accuse takes proof that a validator has signed twice.
	Accuse func(chain.Equivocation)
	// Request is as in replica.Env.
	Request func(anchor.Request)
	// Decided is as in publish.Observer.
	Decided func(chain.Header, chain.Round, chain.Key)
}

// A Voter alone moves the height on.
type Voter struct {
	Config
	// These are as in status.Counters.
	ExtraRounds, MissedBlocks, Equivocations, Votes, NilVotes, Turns, LostTurns uint64

	cast        cast
	accusations accusations
}

// Step acts on the votes and proposals that have come.
func (v *Voter) Step() {
	h := v.Height.State
	h.Evidence.Certify()
	v.postEvidence()
	if h.Rounds == nil {
		v.signForkBlock()
		return
	}
	v.Height.PullSpan()
	voting := v.Permit.Voting()
	if last := v.Signing.Record().Last; voting && !v.cast.begun {
		// A crash may have come between signing and sending.
		v.cast.begun = true
		if last.Fork == v.Fork() && last.Height == h.Number && last.Step != chain.Propose {
			v.castBallot(last)
		}
	}
	v.Proposals.Review()
	round := h.Round()
	v.Judge.ForgetWanted()
	ballots, wake := h.Rounds.Step(v.Now(), voting)
	v.Clock.Reached(wake)
	if prop := v.Height.ProposalAt(h.Round()); prop != nil && v.Height.Bridges(v.Self) {
		v.Judge.Valid(prop.Hash) // it fetches the batch as a voter would, for the voters behind it
	}
	for _, ballot := range ballots {
		v.castBallot(ballot)
	}
	if h.Round() != round {
		v.leaveRound(round)
	}
	v.tellWish(ballots)
	if v.Freshness.Fresh() {
		h.Evidence.RecallLock(v.Signing.Record().Lock, v.Signing.Signer.Quorum)
	}
	if voting && v.Height.ProposalAt(h.Wish()) == nil {
		h.Evidence.ShowLock(v.Height.ProposerOf)
	}
	if voting && v.Height.ProposerOf(h.Round()) == v.Self && h.Evidence.KnowsLocks() {
		v.Propose.Step()
	}
	if voting {
		v.Propose.CutAhead()
		v.Propose.StreamAsHeir()
	}
	h.Evidence.Pull(v.Height.ProposalAt(h.Round()) == nil)
}

func (v *Voter) leaveRound(round chain.Round) {
	v.Propose.RoundFailed(round)
	if proposer := v.Height.ProposerOf(round); !v.Judge.PassesOver(proposer) {
		v.Start.Renewals.TurnEnded(proposer, false)
	}
	v.Height.RoundBegan = v.Now()
	v.Clock.WakeAt(v.Now())
	v.dropOldProposals()
}

// tellWish sends a new wish at once, unless a nil precommit is about to say the same.
func (v *Voter) tellWish(ballots []chain.Ballot) {
	h := v.Height.State
	i, member := h.Set.Index(v.Self)
	if !member {
		return
	}
	if told, _ := h.Tally.Said(i); h.Rounds.Wish() <= told {
		return
	}
	h.Tally.Hear(i, h.Rounds.Wish(), 0)
	v.Clock.WakeAt(v.Now())
	if len(ballots) == 0 {
		v.Heart.Beat()
	}
}

func (v *Voter) dropOldProposals() {
	v.Proposals.DropOld()
	v.Spread.Receiver.Retain(func(at chain.Position) bool { return v.Proposals.At(at) != nil })
}
