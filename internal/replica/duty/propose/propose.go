// Package propose makes this node's proposals. It chooses between a fresh batch, orphans and an idle block, decides
// how long to wait for payments, has the batch built, and signs and sends the result.
package propose

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/duty/admit"
	"harbor.example/kestrel/internal/replica/duty/courier"
	"harbor.example/kestrel/internal/replica/duty/heartbeat"
	"harbor.example/kestrel/internal/replica/duty/mandate"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/proposals"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store     *store.Store
	Pool      *pool.Pool
	Signing   *signer.Queue
	Peers     *peers.Table
	Proposals *proposals.Table
	Spread    spread.Machines
	Ledger    *headstate.Machine
	Upkeep    *upkeep.Machine

	Height   *height.Current
	Orphans  *orphans.Orphans
	Progress *progress.Meter
	Admit    *admit.Gate
	Mandates *mandate.Mandates
	Heart    *heartbeat.Heart
	Courier  *courier.Courier

	// Stored takes each batch that has been built and saved.
	Stored func(*chain.Batch)
}

// A Proposer remembers how the rounds of this height have fared.
type Proposer struct {
	Config
	attempts
	// tryingReplay says that a job is finding out whether an instalment comes next.
	tryingReplay bool
}

const (
	// tipPatience is how long a proposer waits for its own ledger before it leaves the tip alone.
	tipPatience = 500 * time.Millisecond
	// longestCheckWait is how long it waits for a backlog of payments to be checked.
	longestCheckWait = 250 * time.Millisecond
	// It streams a backlog for up to spread.WorkInATurn, but aims to propose by proposeBy, which leaves slower voters half a second.
	proposeBy = time.Second
	// mostOverrun is how far past that its last part may take it, if its pace has fallen.
	mostOverrun = 200 * time.Millisecond
	// forwardPatience lets payments reach a proposer that stands in after a failed round.
	forwardPatience = 120 * time.Millisecond
)

// Step makes this node's proposal, if it is its turn and the time has come.
func (p *Proposer) Step() {
	h := p.Height.State
	round := h.Round()
	if p.Height.ProposerOf(round) != p.Self || p.proposed > uint64(round) || !h.Rounds.AwaitsProposal() {
		return
	}
	if valid := h.Evidence.Valid(); valid != nil {
		p.takeTurn()
		p.sign(&wire.Proposal{Header: valid.Header, Round: round, Evidence: valid}, spread.Plan{})
		return
	}
	if p.tryingReplay || p.Spread.Streamer.WentAhead() {
		return
	}
	p.wakeForPayments()
	due := p.Clock.Reached(p.due())
	early := !due && !p.PaymentsOverdue()
	if early && !p.Mandates.MovesNext() && len(p.replayTries(false)) == 0 {
		p.streamAhead()
		return
	}
	tip, evidence, fresh := p.nextTip()
	if fresh {
		p.proposeFresh(early)
		return
	}
	if tip == p.Chain.Head().Tip && !p.holdsOthersUp() && !p.opensIdle() && (!due || (!p.Carrying() && p.nearlyHolds(tip) && !p.Clock.Reached(p.due().Add(tipPatience)))) {
		return
	}
	proposal := &wire.Proposal{Header: p.Admit.Child(p.Carrying()), Round: round}
	if tip != p.Chain.Head().Tip {
		proposal.Header.Tip, proposal.Evidence = tip, evidence
		p.Orphans.ProposedCarry()
	}
	p.takeTurn()
	p.sign(proposal, spread.Plan{})
}

func (p *Proposer) sign(proposal *wire.Proposal, plan spread.Plan) {
	h, ballot := p.Height.State, proposal.Vote().Ballot
	p.Signing.Sign(ballot, func(vote chain.Vote) {
		if p.Height.State == h {
			proposal.Signature = vote.Signature
			p.Proposals.Keep(proposal, p.Self)
			p.Heart.Broadcast(wire.News{}, p.Courier.Deal(plan, proposal))
		}
	})
}
