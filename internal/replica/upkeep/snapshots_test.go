package upkeep

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

func TestSnapshotsComeByBytesAtTheSameBatchesForAJoiner(t *testing.T) {
	stretchEnds := func(perBatch uint32, joinedAt uint64) (ends []uint64) {
		known := map[chain.Hash]chain.BatchHeader{}
		headerOf := func(id chain.Hash) (chain.BatchHeader, bool) {
			header, ok := known[id]
			return header, ok
		}
		var parent chain.Hash
		for seq := joinedAt + 1; seq <= 1100; seq++ {
			header := chain.BatchHeader{Seq: seq, Parent: parent, Count: perBatch}
			parent = header.ID()
			known[parent] = header
			if endsStretch(header, 1024, leastSnapshotGap, headerOf) {
				ends = append(ends, seq)
			}
		}
		return ends
	}
	if ends := stretchEnds(3000, 0); len(ends) > 0 {
		t.Errorf("at 3,000 a second, bytes called for snapshots at %v", ends)
	}
	ends := stretchEnds(200_000, 0)
	for i, end := range ends {
		if end != 32*uint64(i+1) {
			t.Fatalf("at 200,000 a second, snapshots came at %v", ends)
		}
	}
	if joiners := stretchEnds(200_000, 67); !slices.Equal(joiners, ends[2:]) {
		t.Errorf("a joiner took snapshots at %v", joiners)
	}
}

func TestAPeerCanHaveANewerSnapshotButNotOften(t *testing.T) {
	r := newRig(t)
	r.anchor(5, 0)
	for _, ask := range []struct {
		anchored int
		after    time.Duration
		height   chain.Height
		newest   chain.Height
	}{{5, 0, 4, 4}, {5, 0, 5, 5}, {6, time.Second, 6, 5}, {7, askedEvery, 7, 7}} {
		r.anchor(ask.anchored, ask.after)
		r.m.AskedForSnapshot(ask.height)
		if r.queue.Drain(); r.newest != ask.newest {
			t.Errorf("after %+v the newest is %d", ask, r.newest)
		}
	}
}

func TestHistoryIsShedForAMendOnlyIfThatIsEnough(t *testing.T) {
	const whole, free = 5 * snapshotBytes, 4 * snapshotBytes
	for history, sheds := range map[int64]bool{snapshotBytes / 2: false, 2 * snapshotBytes: true} {
		r := newRig(t)
		r.m.cfg.Store, r.damaged, r.stored = largeBase{r, whole}, true, history
		r.m.SetDisk(Disk{Free: free, Size: diskSize})
		r.anchor(2, 0)
		if got := r.m.Disk(); got.Shedding != sheds || got.Paused {
			t.Errorf("with %d bytes of history it has %+v", history, got)
		}
	}
}

type largeBase struct {
	*rig
	bytes int64
}

func (l largeBase) SnapshotBytes() int64 { return l.bytes }
