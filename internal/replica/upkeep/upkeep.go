// Package upkeep owns the work of the Final and Saving lanes. It moves the anchored state, takes snapshots,
// prunes history and keeps the disk from filling, with one such job under way on each lane.
package upkeep

import (
	"log/slog"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// Store is the part of store.Store that holds the anchored state and its history.
type Store interface {
	BatchHeader(id chain.Hash) (chain.BatchHeader, bool)
	FinalizeAtLeast(block chain.Header, newest func() chain.Header) (chain.Header, error)
	StillFinal() *store.Still
	SaveSnapshot(*store.Still, store.Purpose, store.Room) error
	Damaged() bool
	AllowChanges()
	NewestSnapshot() chain.Height
	Snapshots() []chain.Height
	SnapshotBytes() int64
	NextSnapshotBytes() int64
	HeadBytes() int64
	PartialSnapshot() chain.Height
	DropPartialSnapshot() error
	SavedHead() chain.BatchRef
	SaveHead(*store.View) error
	PruneLimit(retainBytes int64) uint64
	SpareBytes() int64
	Prune(throughSeq uint64, spared map[chain.Hash]bool) error
	PruneSettled(throughSeq uint64, spared, listed map[chain.Hash]bool, expiredBy chain.Time) error
	BytesBelow(seq uint64) int64
	SavedBytes() int64
	Shed(store.Room) (limit uint64, err error)
}

// Anchor is what the anchor's log says is final.
type Anchor interface {
	Checkpoint() chain.Header
	Anchored() []chain.Header
	AnchoredAt(chain.Height) (int, bool)
	Allows(release.Protocol) bool
}

// Config is all that the machine may touch. replica.Config explains the settings.
type Config struct {
	SnapshotEvery uint64
	BlockInterval func() time.Duration
	// Began is the genesis file's time.
	Began       chain.Time
	RetainBytes int64
	RetainFor   time.Duration
	MayPrune    func() uint64
	// Archived returns the newest batch up to which the chain's archives have all that this node keeps.
	Archived func() uint64
	// Unchecked, unless it is nil, reports that signatures up to a batch have yet to be checked.
	Unchecked func(through uint64) bool
	// Memory is the machine's, in bytes, or 0 if that is not known.
	Memory uint64
	// ProofSaved reports that the entry which anchors a block is on this node's disk.
	ProofSaved func(chain.Height) bool

	Clock  *alarm.Alarm
	Jobs   *jobs.Runner
	Chain  *chainstate.State
	Anchor Anchor
	Store  Store
	Log    *slog.Logger
	// Spared returns the batches that a carry or replay may still need.
	Spared func() map[chain.Hash]bool
	// Listed returns those that it needs even if all their payments are settled, and whether other settled ones may go.
	Listed func() (listed map[chain.Hash]bool, othersMayGo bool)
	// SettledAfter returns the orphans whose payments a block above a height may have settled.
	SettledAfter func(chain.Height) map[chain.Hash]bool
	// Freeze passes done a view of the head state, or nil.
	Freeze func(tip chain.BatchRef, done func(*store.View))
	// Pause stops or resumes the taking of payments.
	Pause func(bool)
	// Finalized and Pruned are as in replica.Observer.
	Finalized, Pruned func(chain.Header)
	// DropBlocks deletes the block log up to a segment.
	DropBlocks func(firstKept uint32)
}

// Input is what the rest of the node is doing.
type Input struct {
	Fork chain.Fork
	// Installing says that a fetched snapshot is replacing the state, and Executing that old batches are being checked or run.
	Carrying, Installing, Executing bool
	// Downloading says that a snapshot is being fetched.
	Downloading bool
	// AtTip says that the head state rests at the head's tip.
	AtTip bool
}

// A savingJob is what the Saving lane is doing.
type savingJob int

const (
	idle savingJob = iota
	savingForPeers
	savingForRestarts
	makingRoom
)

// A Machine decides the next job of each lane.
type Machine struct {
	cfg Config
	// busy says that the Final lane has a job. unsaved is the snapshot that waits for the Saving lane.
	busy    bool
	saving  savingJob
	unsaved *store.Still
	// reachable is the newest block that the Final lane's job may go on to.
	reachable atomic.Pointer[chain.Header]
	// savedAt is when the last snapshot was begun, and flawedAt when a write last met a flaw.
	savedAt, flawedAt chain.Time
	// damagedSeq is the newest batch that was found damaged, until a snapshot has passed it.
	damagedSeq uint64
	// askedAt is when a peer last had one taken.
	askedAt chain.Time
	// finalSince is when the anchored state last moved, and weighed the last block considered for a resting snapshot.
	finalSince chain.Time
	weighed    chain.Height
	newlyFinal newlyFinal
	// headWeighed is when saving the head state was last considered, and headWeighedAt the published block then.
	headWeighed   chain.Time
	headWeighedAt chain.Height
	// loan is the last that could have been saved, and borrowedAt when it first could.
	loan       chain.BatchRef
	borrowedAt chain.Time
	// archiveAwaited is as in DiskStatus.
	archiveAwaited bool
	room
}

// New returns a machine that takes room to be unlimited.
func New(cfg Config) *Machine { return &Machine{cfg: cfg} }

// Step starts the job that is most needed, if none is under way.
func (m *Machine) Step(in Input) {
	if m.savesChanges() {
		m.cfg.Store.AllowChanges()
	}
	m.noteReachable()
	m.finalize(in)
	m.saveHead(in)
	m.dropPartial(in)
	m.keepRoom(in)
	m.status.Damaged, m.status.ArchiveAwaited = m.cfg.Store.Damaged(), m.archiveAwaited
}

func (m *Machine) now() chain.Time { return m.cfg.Clock.Now() }

// mayReach reports that the anchored state can move to a block. A job that makes room may write that state at any moment.
func (m *Machine) mayReach(block chain.Header) bool {
	return block.Height <= m.cfg.Chain.Published().Height && (m.saving != makingRoom || m.cfg.ProofSaved(block.Height))
}

func (m *Machine) noteReachable() {
	block := m.cfg.Chain.Final()
	if next, _ := m.cfg.Anchor.AnchoredAt(m.cfg.Chain.Published().Height + 1); next > 0 {
		if newest := m.cfg.Anchor.Anchored()[next-1]; newest.Height > block.Height && m.mayReach(newest) && m.cfg.Chain.Contradicts(newest) == nil {
			block = newest
		}
	}
	if noted := m.reachable.Load(); noted == nil || *noted != block {
		m.reachable.Store(new(block))
	}
}

// finalize brings the anchored state up to the checkpoint, and stops where a snapshot is due.
func (m *Machine) finalize(in Input) {
	// A carry waits for its coldest voters, so they execute no batch a second time until they hold them all.
	if m.busy || in.Installing || (in.Carrying && in.Executing) {
		return
	}
	if m.saving == idle && (m.mendDue() || m.restingSnapshotDue(in.Fork)) {
		m.snapshotAtRest()
		return
	}
	anchored := m.cfg.Anchor.Anchored()
	block, snapshot := m.cfg.Chain.Final(), false
	for i, _ := m.cfg.Anchor.AnchoredAt(m.cfg.Chain.Final().Height + 1); i < len(anchored) && m.mayReach(anchored[i]) && !snapshot; i++ {
		block, snapshot = anchored[i], m.snapshotDue(block, anchored[i])
	}
	if block == m.cfg.Chain.Final() {
		return
	}
	if err := m.cfg.Chain.Contradicts(block); err != nil {
		m.cfg.Jobs.Fail(err)
	}
	m.busy = true
	forRestarts := !snapshot && m.restartSnapshotDue(block)
	var still *store.Still
	m.cfg.Jobs.Run(jobs.Final, "apply anchored batches", func() (err error) {
		block, err = m.cfg.Store.FinalizeAtLeast(block, func() chain.Header { return *m.reachable.Load() })
		if snapshot || forRestarts {
			still = m.cfg.Store.StillFinal()
		}
		return err
	}, func() {
		m.busy = false
		if block.Height <= m.cfg.Chain.Final().Height {
			return // a fetched snapshot has overtaken it
		}
		m.newlyFinal = append(m.newlyFinal.asOf(m.now()), finalStep{m.cfg.Chain.Final().Height + 1, m.now()})
		m.cfg.Chain.Finalize(block)
		m.finalSince = m.now()
		m.cfg.Finalized(block)
		if forRestarts {
			m.snapshotForRestarts(still)
		} else {
			m.snapshot(still)
		}
	})
}
