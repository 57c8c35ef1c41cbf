package catchup

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// jumpsWithin has the peers repeat their statuses and answer nothing.
func (r *rig) jumpsWithin(d time.Duration, statuses ...wire.Status) bool {
	for range d / considerEvery {
		for i, status := range statuses {
			r.net.Say(i+1, status)
		}
		if r.step(considerEvery, wire.WantPiece); r.Downloading() {
			return true
		}
	}
	return false
}

func TestAnArchiveJumpsOnlyOverWhatNobodyServes(t *testing.T) {
	lacks, keeps := listsOnly(95), wire.Status{Oldest: 1, Held: 100, Snapshots: []chain.Height{95}}
	for name, c := range map[string]struct {
		goal         func(*Goal)
		peers        []wire.Status
		notFor, then time.Duration
	}{
		"a quorum lacks its next batch":    {nil, []wire.Status{lacks, lacks, lacks}, 4 * time.Second, 2 * time.Second},
		"only one peer has been heard":     {nil, []wire.Status{lacks}, time.Minute, 2 * time.Minute},
		"one claims it and serves nothing": {nil, []wire.Status{lacks, lacks, keeps}, time.Minute, 2 * time.Minute},
		"its disk is full":                 {func(g *Goal) { g.DiskFull = true }, []wire.Status{keeps, keeps, keeps}, 5 * time.Minute, 0},
		"it has yet to take final blocks":  {func(g *Goal) { g.Unarchived = true }, []wire.Status{lacks, lacks, lacks}, 5 * time.Minute, 0},
	} {
		r := newRig(100, 4)
		if r.goal.Archive = true; c.goal != nil {
			c.goal(&r.goal)
		}
		if r.jumpsWithin(c.notFor, c.peers...) {
			t.Errorf("%s: it jumped within %s", name, c.notFor)
		} else if c.then > 0 && !r.jumpsWithin(c.then, c.peers...) {
			t.Errorf("%s: it never jumped", name)
		}
	}
}

func TestNoSnapshotIsFetchedThatWouldNotFit(t *testing.T) {
	r := newRig(100, 4)
	r.goal.DiskFull, r.goal.NoRoomForSnapshot = true, true
	if r.jumpsWithin(time.Minute, listsOnly(95), listsOnly(95)) {
		t.Error("it fetches one")
	}
	if r.goal.NoRoomForSnapshot = false; !r.jumpsWithin(time.Second, listsOnly(95), listsOnly(95)) {
		t.Error("it fetches none once there is room")
	}
}

func TestAnArchiveSpendsNoPatienceWhileItHearsNobody(t *testing.T) {
	r := newRig(100, 4)
	r.goal.Archive = true
	if r.jumpsWithin(5*time.Minute) || r.jumpsWithin(time.Minute, listsOnly(95)) {
		t.Error("it jumped at the word of the first peer to link")
	}
}

func TestAFollowerKeepsItsHistoryThoughTheFirstPeerHasPruned(t *testing.T) {
	r, lacks := newRig(100, 4), listsOnly(95)
	r.goal.Follower = true
	r.state.Rebase(r.Blocks[1])
	if r.jumpsWithin(time.Minute, lacks) {
		t.Fatal("it jumped at the word of the first peer to link")
	}
	if !r.jumpsWithin(time.Second, lacks, lacks, lacks) {
		t.Error("it waits, though a quorum lacks its next batch")
	}
}

func TestAFollowerThatIsNeededOrFullDoesNotWaitForHistory(t *testing.T) {
	for _, needed := range []bool{false, true} {
		r := newRig(100, 4)
		r.goal.Follower, r.goal.Needed, r.goal.DiskFull = true, needed, !needed
		r.state.Rebase(r.Blocks[1])
		keeps := wire.Status{Oldest: 1, Held: 100, Snapshots: []chain.Height{95}}
		r.net.Say(1, keeps)
		r.step(0, wire.WantPiece)
		if !r.jumpsWithin(8400*time.Millisecond, keeps) {
			t.Errorf("it waits (needed: %t)", needed)
		}
	}
}

func TestAFollowerSpendsNoPatienceBesideAPeerThatIsCutOffToo(t *testing.T) {
	r := newRig(100, 4)
	r.goal.Follower = true
	r.state.Rebase(r.Blocks[1])
	cutOff := wire.Status{Oldest: 1, Held: 2, Snapshots: []chain.Height{1}}
	if r.jumpsWithin(5*time.Minute, cutOff) || r.jumpsWithin(time.Minute, listsOnly(95)) {
		t.Fatal("it jumped as soon as that peer had")
	}
	if !r.jumpsWithin(2*time.Minute, listsOnly(95)) {
		t.Error("it never jumped")
	}
}

func TestANodeThatCanUseNoListedSnapshotAsksForANewOne(t *testing.T) {
	r := newRig(100, 4)
	r.goal.Stale = func(tip chain.BatchRef) bool { return tip.Seq < 98 }
	r.net.Say(1, listsOnly(95))
	if asks := r.step(considerEvery, wire.WantPiece); len(asks) != 1 || r.Downloading() {
		t.Errorf("it asks %v (downloading: %t)", asks, r.Downloading())
	}
}

// After a reset a node holds the carried batches, though it has published none of them.
func TestNoSnapshotIsFetchedInPlaceOfBatchesThatAreHeld(t *testing.T) {
	keeps := wire.Status{Oldest: 1, Held: 100, Snapshots: []chain.Height{95}}
	for name, carried := range map[string]bool{"carried": true, "left aside": false} {
		r := newRig(100, 4)
		r.state.Rebase(r.Blocks[1])
		for _, header := range r.Batches[2:91] {
			if !carried {
				header.Time++
			}
			r.state.Store(header)
		}
		if jumps := r.jumpsWithin(time.Second, keeps, keeps, keeps); jumps == carried {
			t.Errorf("with orphans that were %s, jumping is %t", name, jumps)
		}
	}
}
