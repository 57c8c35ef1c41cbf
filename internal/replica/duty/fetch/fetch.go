// Package fetch gets the blocks, batches and snapshots that the node lacks. It tells the machine in ../../catchup what the node
// is working toward, has what arrives checked and stored, and keeps the head state at the tip.
package fetch

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/checker"
	"harbor.example/kestrel/internal/replica/duty/judge"
	"harbor.example/kestrel/internal/replica/duty/links"
	"harbor.example/kestrel/internal/replica/duty/mandate"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/publish"
	"harbor.example/kestrel/internal/replica/duty/ready"
	"harbor.example/kestrel/internal/replica/duty/refill"
	"harbor.example/kestrel/internal/replica/duty/verify"
	"harbor.example/kestrel/internal/replica/duty/vote"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store    *store.Store
	Archive  basis.Archive
	Copy     *anchorcopy.Copy
	BlockLog *blocklog.Log
	Peers    *peers.Table
	Net      *network.Network
	Tree     *follow.Tree
	Spread   spread.Machines
	CatchUp  *catchup.Machine
	Checker  *checker.Checker
	Ledger   *headstate.Machine
	Upkeep   *upkeep.Machine

	Height   *height.Current
	Checks   *verify.Checks
	Orphans  *orphans.Orphans
	Mandates *mandate.Mandates
	Publish  *publish.Publisher
	Ready    *ready.Watch
	Refill   *refill.Filler
	Links    *links.Keeper
	Judge    *judge.Judge
	Vote     *vote.Voter

	// Began is when the node started.
	Began chain.Time
	// Invalid takes a tip that descends from an invalid batch.
	Invalid func(chain.BatchRef, error)
}

// A Fetcher takes only what was asked for, or what a proposer or an upstream may send unasked.
type Fetcher struct {
	Config
	// Pulled counts the batches that came in answer to a request.
	Pulled uint64
	// headerless is since when no peer has filled a gap in the blocks that the node could do without, or 0.
	headerless chain.Time
	// passing says that the anchored state is being taken past that gap.
	passing bool
}

// Step tells the machine what this node is working toward, and runs the jobs that it leaves.
func (f *Fetcher) Step() {
	set := f.Height.Set
	work := f.CatchUp.Step(catchup.Goal{
		Fork: f.Fork(), Set: set, Tips: []chain.BatchRef{f.Judge.Wanted(), f.Orphans.Carry.Goal()}, Through: f.carryThrough(),
		Awaited: f.awaited, Backers: f.backersOf, Bridges: f.bridges, Locked: f.Height.Evidence.ValidTip(), Accounts: f.Store.AnchoredAccounts(),
		End: f.Orphans.CarryEnd(), Pace: f.IdlePace(), Wallets: f.Store.HeadSize(), Votes: set.Has(f.Self),
		Follower: !set.Has(f.Self) && !f.Net.Joining(), DiskFull: f.Upkeep.Disk().Full, NoRoomForBlocks: !f.Upkeep.HasRoomForBlocks(),
		NoRoomForSnapshot: !f.Upkeep.HasRoomToJump(), Archive: f.Archive.Kept(), Unarchived: f.unarchived(),
		Starting: !f.Ready.State().Ready && !f.Ready.State().Voting, Needed: f.Links.StillNeeded(), Room: f.Upkeep.UntilFull(), Lacking: f.Tree.Lacking(),
		Partial: f.Store.PartialSnapshot(), JumpReplacesLedger: f.Upkeep.JumpReplacesLedger(), OwesReceipts: f.Orphans.OwesReceipts,
		Stale: func(tip chain.BatchRef) bool { return !f.Store.MayReplaceFiles(tip) },
	})
	if work.Commits != nil {
		f.verifyCommits(work.Commits)
	}
	if work.Install != nil {
		f.install(work.Install.(*store.Download))
	}
	for _, ref := range work.Empty {
		f.Checks.Body(ref, nil, nil)
	}
	if len(work.Add) > 0 {
		f.Ledger.Add(work.Add)
	}
	if len(work.Backfill) > 0 {
		f.Ledger.Backfill(work.Backfill)
	}
	if !work.Doomed.ID.IsZero() {
		f.doom(work.Doomed, work.Invalid)
	}
	f.passLostBlocks()
	f.Chain.DropBodies(func(ref chain.BatchRef) bool {
		return f.CatchUp.Needs(ref) || f.Spread.Receiver.Expects(ref) || f.Tree.Pushes.Expects(ref) || f.Orphans.Probed(ref)
	})
}

// doom gives up a tip that descends from an invalid batch. If that is the head's, the node stays up
// for as long as a reset may still discard it, since it may be in the set that replaces a hostile one.
func (f *Fetcher) doom(tip, invalid chain.BatchRef) {
	switch doubted := f.Mandates.Doubts(invalid.ID); {
	case doubted && f.Mandates.Retrying():
	case doubted && tip != f.Chain.Head().Tip:
		f.Invalid(tip, fmt.Errorf("it descends from batch %d, and %w", invalid.Seq, store.ErrNotEnacted))
	case doubted && f.Mandates.AwaitsConfirmation():
	case tip != f.Chain.Head().Tip:
		f.Invalid(tip, errors.New("it descends from an invalid batch"))
	case invalid.Seq <= f.Anchor.Checkpoint().Tip.Seq:
		f.Checker.StopIfForged(invalid)
		f.Jobs.Fail(fmt.Errorf("batch %s is anchored but invalid: a quorum is faulty, or this node's ledger is damaged", invalid.ID))
	}
}

// unarchived reports that the archive could still take final blocks that a jump would leave behind.
func (f *Fetcher) unarchived() bool {
	final := f.Chain.Final()
	return f.Archive.Kept() && f.Archive.Taken() < final.Tip.Seq && final.Height > max(f.Chain.Oldest().Height, f.Anchor.Anchored()[0].Height)
}

// MoveLedger keeps the head state at the tip. In a carry it goes to the target
// instead, where it usually is already: that is why a reset re-executes nothing.
func (f *Fetcher) MoveLedger() {
	// An empty node leaves the opening balances unread until it knows that the chain has not moved on from them.
	// With no word from the anchor it reads them anyway, so that a wrong file is soon reported.
	unsure := (f.Anchor.Len() == 0 && !f.Clock.Reached(f.Began.Add(anchorcopy.StartPatience))) || (f.Carrying() && !f.Orphans.Carry.Progress().Reported)
	if reach := f.Orphans.Reach(); reach != f.Chain.Head() {
		f.Ledger.FollowTo(reach.Tip)
	} else if !f.Carrying() && !f.Chain.BuildsOn(reach.Tip) && f.Store.Loaded() && !f.Ledger.Borrowed() && !f.Ledger.Adding() && !f.CatchUp.Downloading() {
		if !f.CatchUp.HoldsBeyondPublished() { // or the state would go back over a whole carry, and execute it again
			f.Ledger.FollowTo(f.Chain.Published().Tip) // quick blocks can keep the head out of reach for good
		}
	} else if end := f.Orphans.CarryEnd(); end.Seq > 0 || !unsure || f.Store.Loaded() {
		f.Ledger.FollowTo(end)
	}
}
