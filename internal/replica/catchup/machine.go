// Package catchup owns the fetching of what a node lacks, and the limits on serving what others lack.
// A goal, peers' statuses and their answers go in. Out come requests, through the table of peers,
// and the data that is ready to be checked or installed. No source is trusted, and each gets a bounded time.
package catchup

import (
	"log/slog"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

// Anchor is this node's copy of the anchor's log.
type Anchor interface {
	Len() uint64
	Checkpoint() chain.Header
	// Anchored lists the blocks that proofs ended at, and AnchoredAt finds a height among them.
	Anchored() []chain.Header
	AnchoredAt(chain.Height) (int, bool)
}

// Config is what a Machine reads, and whom it asks.
type Config struct {
	// MayOwe, unless it is nil, reports that the next start would know to check a batch that is hastened now.
	MayOwe func(seq uint64) bool

	Clock  *alarm.Alarm
	Peers  *peers.Table
	Chain  chainstate.Reader
	Anchor Anchor
	// Relay fetches the anchor's log from peers too.
	Relay bool
	// SnapshotEvery is as in replica.Config.
	SnapshotEvery uint64
	NewSnapshot   func(chain.Header) Snapshot
	Log           *slog.Logger
}

// A Goal is what the node is working toward.
type Goal struct {
	// Set signs the next block of Fork.
	Fork chain.Fork
	Set  *chain.Set
	// Tips are the batches to hold after the head's, each with all before it, most urgent first.
	Tips []chain.BatchRef
	// Through, if set, descends from the head's tip and from the first of Tips. It is fetched in their
	// place, so that the download does not stop short, or lose its work, each time that the head moves.
	Through chain.BatchRef
	// End is the end of the carry, or else the head's tip.
	End chain.BatchRef
	// Awaited reports that a batch is about to arrive unasked.
	Awaited func(chain.BatchRef) bool
	// Backers matches the peers that have proposed or voted for a batch, if it is a candidate for the
	// next block. Otherwise it returns nil. A status gives only a sequence number, which rivals share.
	Backers func(chain.BatchRef) func(*peers.Peer) bool
	// Bridges matches the peers that fetch such a batch and cast no vote. It may be nil.
	Bridges func(*peers.Peer) bool
	// Locked is the batch of a prevote quorum for the next block, or zero. No other may commit.
	Locked chain.BatchRef
	// Accounts is the number of anchored accounts here, which a peer may name by their indexes.
	Accounts int
	// Pace is the usual time between blocks.
	Pace time.Duration
	// Wallets is about how many accounts a state holds, or 0 if the node has yet to read any.
	Wallets int
	// Votes says that the node is in Set.
	Votes bool
	// Starting says that the node neither answers clients nor votes yet.
	Starting bool
	// Follower says that no quorum waits for this node, and Needed that the validators may wait for its orphans.
	Follower, Needed bool
	// OwesReceipts, if set, reports that the node has committed payments which are off the chain. Only the blocks since show what beat them.
	OwesReceipts func() bool
	// Lacking is the stake of the validators that have told a follower, which keeps no links to them, that they lack its next batch.
	Lacking chain.Stake
	// DiskFull says to fetch no batches, so that the node falls behind until it can prune.
	DiskFull          bool
	NoRoomForSnapshot bool
	NoRoomForBlocks   bool
	// JumpReplacesLedger says that a snapshot fits only in the place of the node's own, which a crash would then leave with neither.
	JumpReplacesLedger bool
	// Stale, if set, reports that the state after a batch is too old to replace the node's own files.
	Stale func(chain.BatchRef) bool
	// Room is how many more bytes make the disk full, or 0 if that is unknown.
	Room int64
	// Partial is the block whose snapshot was being fetched when the node last stopped, or 0.
	Partial chain.Height
	// Archive says that the node keeps one, and Unarchived that it has yet to take some of the node's final blocks.
	Archive, Unarchived bool
}

func (g Goal) empty() bool { return g.Wallets == 0 }

func (g Goal) fullAfter(bytes int) bool { return g.Room > 0 && int64(bytes) >= g.Room }

// Work is what a Step leaves for the caller's jobs.
type Work struct {
	// Commits is to be verified and committed. The caller then calls CommitsDone.
	Commits *Commits
	// Install is complete. The caller installs it, and then calls Installed.
	Install Snapshot
	// Empty are batches with no body to fetch, which can be checked at once.
	Empty []chain.BatchRef
	// Add are checked, and the next to execute, in order.
	Add []chain.BatchRef
	// Backfill is Add for the batches that a loan has skipped.
	Backfill []chain.BatchRef
	// Doomed is a tip that descends from the invalid batch Invalid, or zero.
	Doomed, Invalid chain.BatchRef
}

// A Machine fetches blocks, batches and snapshots.
type Machine struct {
	Config
	blocks blockFetch
	// batches are those that votes need, and backfill those that a loan has skipped.
	batches, backfill batchFetch
	// unserved is the last unanchored batch whose header peers failed to send.
	unserved chain.BatchRef
	// aim is the committed block whose batches are being fetched, and outrun says that a later one came before its headers.
	outrun    bool
	aim       chain.Header
	borrowing borrowing
	download  download
	stall     stall
	// landed says that the node has jumped to a snapshot and not caught up since, so it has no history to keep unbroken.
	landed bool
	// votes is as in the last Goal.
	votes bool
}

// New returns a Machine that lacks nothing yet.
func New(cfg Config) *Machine {
	return &Machine{Config: cfg, batches: newBatchFetch(runPayments, fetchPayments), backfill: newBatchFetch(backfillPayments, backfillWindow)}
}

// Step asks for what the goal still lacks.
func (m *Machine) Step(goal Goal) (work Work) {
	m.votes = goal.Votes
	m.pullLog()
	work.Commits = m.pullCommits(goal)
	m.fillGap(goal)
	m.considerLoan(goal)
	work.Install = m.fetchSnapshot(goal)
	if !goal.DiskFull {
		m.fetchBatches(goal, &work)
	}
	return work
}

const stuckTries = 6

// stuck reports that peers have let many requests for the next old data go unanswered.
func (m *Machine) stuck() bool {
	f := m.lowest()
	if m.blocks.gapTop > 0 && m.blocks.headers.Tries() >= stuckTries {
		return true
	}
	if !f.lacks.ID.IsZero() {
		return f.headers.Tries() >= stuckTries
	}
	return len(f.path) > 0 && f.window[f.path[0]] != nil && f.window[f.path[0]].Tries() >= stuckTries
}
