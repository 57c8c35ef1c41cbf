package replica

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/bars"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/proposals"
	"harbor.example/kestrel/internal/replica/registrations"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/startup"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// A Replica is one node's deciding state.
type Replica struct {
	cfg     Config
	chainID chain.Hash
	self    chain.Key
	// began is when the node started.
	now, began chain.Time
	jobs       *jobs.Runner
	disk       *jobs.Gauge
	arrears    jobs.Arrears

	// Only jobs on the Durable lane write to these three.
	signer    *signer.Signer
	anchorLog *anchorcopy.Copy
	blockLog  *blocklog.Log

	signing *signer.Queue

	anchor *anchor.Log
	fork   chain.Fork
	feed   *anchorcopy.Feed
	news   anchorNews

	chain  *chainstate.State
	untold []untoldReset

	height    *height
	span      span
	proposals *proposals.Table

	// forgedLog have sent a bad piece of the anchor's log, and forgedBulk a bad announcement or shard.
	forgedLog, forgedBulk bars.List
	transfers
	spread spread.Machines

	start      *startup.Machine
	freshness  *startup.Freshness
	links      links
	ledger     *headstate.Machine
	upkeep     *upkeep.Machine
	orphans    orphans
	gate       *registrations.Gate
	prover     prover
	candidates candidates
	counters   Counters

	ledgerChanges ledgerChanges
	escrow        escrow
}

// SetTime gives the time for the inputs that follow. It must never go back.
func (r *Replica) SetTime(now chain.Time) {
	if now.Sub(r.now) > pauseNoticed {
		r.start.Paused()
		r.tree.Paused()
	}
	r.now = now
	r.clock.Set(now)
}

// Step acts on everything handed over so far, and returns when to call it again.
// After an error the node must stop.
func (r *Replica) Step(now chain.Time) (wake chain.Time, err error) {
	r.SetTime(now)
	r.passOnAnchorNews()
	if r.jobs.Err() == nil && r.startUp() {
		r.followLedgerChanges()
		r.cfg.Pool.SetBlockInterval(r.blockInterval())
		r.ledger.CountLoan(r.catchUp.LoanCounts(r.height.set, r.orphans.Carry.Progress().Path))
		r.stepOrphans()
		r.noteOwnPace()
		r.checkRebuiltBodies()
		if r.upkeep.HasRoomForBlocks() && r.inMesh() {
			r.runHeight()
		}
		r.runCatchUp()
		r.expectJoiners()
		r.checker.Step()
		r.publish()
		r.moveLedger()
		r.upkeep.Step(upkeep.Input{
			Fork: r.fork, Carrying: r.carrying(), Installing: r.catchUp.Installing(), Downloading: r.catchUp.Downloading(),
			Executing: r.checker.CatchingUp() || r.ledger.Adding(), AtTip: r.ledgerIsReady(),
		})
		r.spreadPayments()
		if r.mayProve() {
			r.prove()
		}
		r.tellSupply()
		r.keepLinks()
		r.net.FollowSets()
		r.judgeState()
	}
	r.net.SendAsks()
	return r.clock.Take(), r.jobs.Err()
}

// Anchor returns this node's copy of the anchor's log.
func (r *Replica) Anchor() *anchor.Log { return r.anchor }

// Close releases the files. No job may be running.
func (r *Replica) Close() error {
	err := errors.Join(r.signer.Close(), r.anchorLog.Close())
	if r.chainIsOpen() {
		err = errors.Join(err, r.blockLog.Close())
	}
	return err
}

// reached reports whether the time has come, and if not asks to be woken then.
func (r *Replica) reached(t chain.Time) bool { return r.clock.Reached(t) }

func (r *Replica) every(last *chain.Time, period time.Duration) bool {
	return r.clock.Every(last, period)
}
