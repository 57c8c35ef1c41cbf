package upkeep

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
)

const (
	blocks        = 10
	snapshotBytes = 1000
	batchBytes    = 100
	diskSize      = 8000
	margin        = diskSize / 8
)

// A rig is a machine on a published chain. It is also the anchor, and a store that lets anything be pruned.
type rig struct {
	Store
	m            *Machine
	queue        *jobstest.Queue
	clock        alarm.Alarm
	made         chainstatetest.Chain
	known        *chainstate.State
	anchored     int
	spared       map[chain.Hash]bool
	sparedOnDisk []int
	archived     uint64
	stored       int64
	saved        int64
	damaged      bool
	snapshots    []chain.Height
	newest       chain.Height
	savedHead    chain.BatchRef
	changes      bool
	pauses       []bool
	finalized    chain.Height
	stills       map[*store.Still]chain.Height
}

func (r *rig) Checkpoint() chain.Header { return r.made.Blocks[r.anchored] }
func (r *rig) Anchored() []chain.Header { return r.made.Blocks[:r.anchored+1] }
func (r *rig) AnchoredAt(h chain.Height) (int, bool) {
	return min(int(h), r.anchored+1), int(h) <= r.anchored
}

func (r *rig) Allows(release.Protocol) bool  { return r.changes }
func (r *rig) HeadBytes() int64              { return snapshotBytes }
func (r *rig) SavedHead() chain.BatchRef     { return r.savedHead }
func (r *rig) AllowChanges()                 {}
func (r *rig) NewestSnapshot() chain.Height  { return r.newest }
func (r *rig) NextSnapshotBytes() int64      { return snapshotBytes }
func (r *rig) Snapshots() []chain.Height     { return r.snapshots }
func (r *rig) PartialSnapshot() chain.Height { return 0 }
func (r *rig) SnapshotBytes() int64          { return snapshotBytes }
func (r *rig) BytesBelow(uint64) int64       { return r.stored }
func (r *rig) SpareBytes() int64 {
	return int64(r.known.Final().Height-r.known.Oldest().Height) * batchBytes
}
func (r *rig) SavedBytes() int64               { return r.saved }
func (r *rig) Damaged() bool                   { return r.damaged }
func (r *rig) Shed(store.Room) (uint64, error) { return r.known.Final().Tip.Seq, nil }
func (r *rig) Prune(_ uint64, spared map[chain.Hash]bool) error {
	r.sparedOnDisk = append(r.sparedOnDisk, len(spared))
	return nil
}

func (r *rig) PruneLimit(retain int64) uint64 {
	final := int64(r.known.Final().Tip.Seq)
	return uint64(max(final-(max(retain, 0)+batchBytes-1)/batchBytes, 0))
}

func (r *rig) BatchHeader(id chain.Hash) (chain.BatchHeader, bool) {
	b := r.known.Batch(id)
	return b.Header, b.Known()
}

func (r *rig) FinalizeAtLeast(block chain.Header, newest func() chain.Header) (chain.Header, error) {
	if r.savedHead.Seq > block.Tip.Seq && r.savedHead.Seq <= newest().Tip.Seq {
		block = newest()
	}
	r.finalized = block.Height
	return block, nil
}

func (r *rig) StillFinal() *store.Still {
	still := new(store.Still)
	r.stills[still] = r.finalized
	return still
}

func (r *rig) SaveSnapshot(still *store.Still, purpose store.Purpose, _ store.Room) error {
	if r.newest = r.stills[still]; purpose == store.ForRestarts {
		return nil
	}
	r.snapshots = append(r.snapshots, r.stills[still])
	return nil
}

func newRig(t *testing.T) *rig {
	t.Helper()
	return newRigOf(t, 1)
}

func newRigOf(t *testing.T, paymentsEach uint32) *rig {
	t.Helper()
	r := &rig{queue: jobstest.New(), archived: blocks, stills: map[*store.Still]chain.Height{}}
	r.made, r.known = chainstatetest.NewOf(blocks, paymentsEach)
	r.made.Commit(r.known, blocks)
	for _, header := range r.made.Batches[1:] {
		r.known.Store(header)
		if _, ok, err := r.known.PublishNext(); !ok {
			t.Fatalf("block %d is not published: %v", header.Seq, err)
		}
	}
	r.clock.Set(1_000_000)
	r.m = New(Config{
		SnapshotEvery: 4, BlockInterval: func() time.Duration { return time.Second },
		MayPrune: func() uint64 { return r.archived }, Archived: func() uint64 { return blocks }, ProofSaved: func(chain.Height) bool { return true },
		Clock: &r.clock, Jobs: r.queue.Runner, Chain: r.known, Anchor: r, Store: r, Log: slog.New(slog.DiscardHandler),
		Spared:       func() map[chain.Hash]bool { return r.spared },
		SettledAfter: func(chain.Height) map[chain.Hash]bool { return nil },
		Listed:       func() (map[chain.Hash]bool, bool) { return nil, false },
		Pause:        func(paused bool) { r.pauses = append(r.pauses, paused) },
		Finalized:    func(chain.Header) {}, Pruned: func(chain.Header) {}, DropBlocks: func(uint32) {},
	})
	return r
}

// anchor moves the checkpoint after a while, and steps until there is nothing more to do.
func (r *rig) anchor(height int, after time.Duration) {
	r.anchored = height
	r.clock.Set(r.clock.Now().Add(after))
	for r.m.Step(Input{}); r.queue.Len() > 0; r.m.Step(Input{}) {
		r.queue.Drain()
	}
}

func TestTheAnchoredStateStopsForEachSnapshot(t *testing.T) {
	r := newRig(t)
	r.anchor(9, 0)
	if r.known.Final().Height != 9 || !slices.Equal(r.snapshots, []chain.Height{4, 8}) {
		t.Errorf("block %d is final, with snapshots at %v", r.known.Final().Height, r.snapshots)
	}
}

func TestSnapshotsForRestartsComeBetweenThoseForPeers(t *testing.T) {
	for _, c := range []struct {
		changes bool
		every   time.Duration
		want    []chain.Height
	}{
		{true, leastRestartGap, []chain.Height{0, 2, 4, 6, 8}},
		{true, leastRestartGap/3 + time.Millisecond, []chain.Height{0, 2, 5, 8}},
		{false, leastRestartGap, []chain.Height{0, 8}},
	} {
		r := newRigOf(t, restartPayments/2)
		r.m.cfg.SnapshotEvery, r.changes = 8, c.changes
		var newest []chain.Height
		for height := 1; height <= 9; height++ {
			r.anchor(height, c.every)
			newest = append(newest, r.newest)
		}
		if !slices.Equal(slices.Compact(newest), c.want) || !slices.Equal(r.snapshots, []chain.Height{8}) {
			t.Errorf("%+v gave snapshots at %v, and serves %v", c, newest, r.snapshots)
		}
	}
}

func TestBlocksBecomeFinalWhileASnapshotIsWritten(t *testing.T) {
	r := newRig(t)
	var writes []jobs.Job
	r.m.cfg.SnapshotEvery, r.m.cfg.Jobs = 2, jobs.New(func(lane jobs.Lane, job jobs.Job) {
		if lane == jobs.Saving {
			writes = append(writes, job)
		} else {
			r.queue.Beside(job)
		}
	})
	for height := 1; height <= 7; height++ {
		if r.anchor(height, 0); int(r.known.Final().Height) != height {
			t.Fatalf("block %d waits", height)
		}
	}
	for i := 0; i < len(writes); i++ {
		writes[i]()()
		r.queue.Drain()
	}
	if !slices.Equal(r.snapshots, []chain.Height{2, 6}) {
		t.Errorf("the slow disk got snapshots at %v, and not the first and the newest", r.snapshots)
	}
}

func TestWhatKeepsHistory(t *testing.T) {
	short := Disk{Free: snapshotBytes + 2*margin - 1, Size: diskSize}
	for name, c := range map[string]struct {
		prepare func(*rig)
		oldest  chain.Height
	}{
		"clients collect new proofs": {func(*rig) {}, 5},
		"but not on a short disk":    {func(r *rig) { r.m.SetDisk(short) }, 7},
		"an archive lags":            {func(r *rig) { r.archived = 3 }, 2},
		"even on a short disk":       {func(r *rig) { r.m.SetDisk(short); r.archived = 3 }, 2},
		"a batch is unchecked":       {func(r *rig) { r.m.cfg.Unchecked = func(seq uint64) bool { return seq >= 3 } }, 2},
		"unless the disk is short":   {func(r *rig) { r.m.SetDisk(short); r.m.cfg.Unchecked = func(uint64) bool { return true } }, 7},
		"it is recent":               {func(r *rig) { r.m.cfg.RetainFor = time.Hour }, 0},
	} {
		r := newRig(t)
		r.anchor(5, 0)
		c.prepare(r)
		r.anchor(8, collectFor)
		if got := r.known.Oldest().Height; got != c.oldest {
			t.Errorf("%s: history starts after block %d, want %d", name, got, c.oldest)
		}
	}
}

func TestPruningGoesOnAroundOrphans(t *testing.T) {
	r := newRig(t)
	orphan := r.made.Batches[2]
	orphan.Time++
	r.known.Store(orphan)
	r.spared = map[chain.Hash]bool{orphan.ID(): true}
	r.m.SetDisk(Disk{Free: snapshotBytes + margin, Size: diskSize})
	if r.anchor(8, 0); r.known.Oldest().Height != 7 {
		t.Errorf("history starts after block %d", r.known.Oldest().Height)
	}
	if !r.known.Batch(orphan.ID()).OnDisk() || len(r.sparedOnDisk) < 2 || slices.Contains(r.sparedOnDisk, 0) {
		t.Errorf("the orphan is %+v, and the store was told to spare %v batches", r.known.Batch(orphan.ID()), r.sparedOnDisk)
	}
}

func TestBatchesCountAgainstTheLastMeasure(t *testing.T) {
	r := newRig(t)
	r.m.SetDisk(Disk{Free: diskSize / 2, Size: diskSize})
	r.m.Wrote(diskSize/2 - snapshotBytes)
	if r.anchor(0, 0); !r.m.Disk().Full {
		t.Errorf("it has %+v", r.m.Disk())
	}
}

func TestAPauseEndsOnlyWithRoomToSpare(t *testing.T) {
	const needed = snapshotBytes + margin + 2*chain.EntrySize
	r := newRig(t)
	for _, c := range []struct {
		free         int64
		paused, full bool
	}{
		{needed, false, false},
		{needed - 1, true, false},
		{snapshotBytes + margin/4 - 1, true, true},
		{needed + margin/4 - 1, true, false},
		{needed + margin/4, false, false},
	} {
		r.m.SetDisk(Disk{Free: c.free, Size: diskSize})
		r.anchor(blocks-2, time.Second)
		if got := r.m.Disk(); got.Needed != needed || got.Paused != c.paused || got.Full != c.full {
			t.Errorf("with %d bytes free: %+v", c.free, got)
		}
	}
	if !slices.Equal(r.pauses, []bool{true, false}) {
		t.Errorf("the pool was told %v", r.pauses)
	}
}
