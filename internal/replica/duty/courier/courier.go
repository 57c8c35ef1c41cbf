// Package courier drives the machines in ../../spread, which take a payment from the pool into a proposer's batch.
// It shares the cores among their checks, sends what they give, and executes each part of a batch as it becomes ready.
package courier

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/checker"
	"harbor.example/kestrel/internal/replica/duty/mandate"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store   *store.Store
	Pool    *pool.Pool
	Peers   *peers.Table
	Net     *network.Network
	Tree    *follow.Tree
	Spread  spread.Machines
	Checker *checker.Checker
	Ledger  *headstate.Machine
	Upkeep  *upkeep.Machine
	Speed   *jobs.Speed

	Height   *height.Current
	Orphans  *orphans.Orphans
	Progress *progress.Meter
	Mandates *mandate.Mandates

	// DirectBytes is as in replica.Config.
	DirectBytes int
	// Stored takes each batch that has been built and saved.
	Stored func(*chain.Batch)
	// Built then takes it again, if this node is to propose it.
	Built func(chain.Position, *chain.Batch, spread.Plan)
}

// A Courier keeps no state of its own.
type Courier struct{ Config }

// Step does all that is due for payments on their way. The batch being voted on comes first.
func (c *Courier) Step() {
	h, s := c.Height.State, c.Spread
	c.draftBatches()
	s.Runs.Age()
	if !c.Tree.InMesh() {
		return
	}
	held := c.Carrying() && c.Orphans.Carry.AwaitsOnlyTheSilent()
	if held {
		s.Owner.NoteHold()
	}
	finishing := s.Receiver.Finishing() || c.worksOnLateBlock()
	c.RunBeside(s.Runs.NextCheck(finishing, c.Height.ProposerOf(h.Round()) == c.Self))
	if !finishing {
		c.RunBeside(s.Tray.NextCheck())
		c.RunBeside(s.Owner.NextCheck())
	}
	if c.Checker.Owes() && (c.Checker.Overdue() || (!finishing && c.hasTimeToSpare())) {
		c.Checker.CheckOwed()
	}
	c.RunAndSend(s.Runs.NextResend(c.Planner))
	round := c.offeringRound()
	c.SendEach(s.Witness.Next(round))
	c.SendEach(s.Herald.Next(round))
	if !c.Tree.Role().Follows() {
		if !held || !s.Owner.AwaitsOwners() { // or each idle block's proposer would check the backlog for nothing
			offering := round
			offering.Ahead = c.Height.Ceding.Quick()
			c.RunAndSend(s.Offerer.Next(offering))
		}
		c.RunAndSend(s.Owner.NextBeat(round, c.Planner))
	}
}

// hasTimeToSpare reports that this node has no work left for a block, and that one would not wait for it anyway.
func (c *Courier) hasTimeToSpare() bool {
	return c.Ledger.RestsAtHead() && !c.Carrying() && c.Spread.Runs.AllChecked() && c.Peers.Dispensable(c.Height.Set)
}

// worksOnLateBlock reports that the cores have work which a block is waiting for, past its time.
// Checks of later payments would slow that, and the votes will leave them time.
func (c *Courier) worksOnLateBlock() bool {
	return c.Now() >= c.Height.Opens && c.Progress.Level() && (c.Ledger.Moving() || c.Spread.Streamer.Busy() || c.Spread.Receiver.Drafting())
}

func (c *Courier) offeringRound() spread.Round {
	h := c.Height.State
	round := spread.Round{Due: h.Opens, NextDue: h.Opens.Add(c.BlockInterval()), Taken: h.Rounds == nil || c.Height.ProposalAt(h.Round()) != nil, Voted: len(h.Mine) > 0}
	round.Precommitted = round.Voted && h.Mine[len(h.Mine)-1].Step == chain.Precommit
	if c.PaymentsOverdue() {
		round.Due, round.NextDue = c.Now(), h.Began.Add(c.BlockInterval()) // only an idle block waits to be due
	}
	if _, changeDue := c.Mandates.DueChange(); changeDue || c.Orphans.Replay.MayOwe() {
		round.NextDue = h.Opens // this block may be a change of the rules or an instalment, which a fresh batch follows at once
	}
	if c.Carrying() || h.Rounds == nil {
		round.NextDue = c.Now() // this block may take only orphans
	}
	if c.Carrying() {
		round.After = c.Orphans.CarryEnd().Seq
	}
	return round
}

// CheckRebuiltBodies hands the checker each batch of which enough shards have come.
func (c *Courier) CheckRebuiltBodies() {
	for body, ok := c.Spread.Receiver.NextBody(); ok; body, ok = c.Spread.Receiver.NextBody() {
		c.Checker.Check(body.Ref, body.Rebuild)
	}
}

// Settle returns the job that has the pool and the runs follow the head state to a tip.
func (c *Courier) Settle(tip chain.BatchRef) jobs.Job {
	now, dated, settle := c.Now(), c.Chain.Batch(tip.ID).Header.Time, c.Spread.Runs.Settle(tip)
	return func() func() {
		sweepDue, settled := c.Pool.FollowHead(now, dated), settle()
		return func() {
			if sweepDue {
				c.Jobs.Beside(c.sweepPool)
			}
			settled()
		}
	}
}

func (c *Courier) sweepPool() (done func()) {
	c.Pool.Sweep()
	return func() {}
}
