package upkeep

import (
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
)

// fullStore is on a disk that filled up since it was last measured.
type fullStore struct {
	*rig
	tried map[string]bool
}

// SnapshotBytes is small, so that the unanchored payments outweigh it.
func (s fullStore) SnapshotBytes() int64 { return 1 }

func (s fullStore) SaveSnapshot(*store.Still, store.Purpose, store.Room) error {
	s.tried["snapshot"] = true
	return syscall.ENOSPC
}

func (s fullStore) SaveHead(*store.View) error {
	s.tried["head"] = true
	return syscall.ENOSPC
}

func TestAShortcutThatDoesNotFitStopsNothing(t *testing.T) {
	r := newRig(t)
	full := fullStore{r, map[string]bool{}}
	r.m.cfg.Store, r.m.cfg.Freeze = full, func(_ chain.BatchRef, done func(*store.View)) { done(new(store.View)) }
	r.anchor(4, 0)
	r.anchor(4, restingAfter)
	r.m.Step(Input{AtTip: true})
	r.queue.Drain()
	if err := r.queue.Err(); err != nil || len(full.tried) != 2 {
		t.Errorf("after trying %v: %v", full.tried, err)
	}
}

func TestRoomToJumpIsRoomForTheSnapshotOnOffer(t *testing.T) {
	r := newRig(t)
	if r.m.SetDisk(Disk{Free: 2 * snapshotBytes, Size: diskSize}); !r.m.HasRoomToJump() {
		t.Fatal("it has no room for a snapshot of its own size")
	}
	if r.m.Offered(2 * snapshotBytes); r.m.HasRoomToJump() {
		t.Error("it has room for one that fills the disk")
	}
}

func TestANodeShedsForTheSnapshotOnOffer(t *testing.T) {
	r := newRig(t)
	r.m.SetDisk(Disk{Free: snapshotBytes + 2*margin, Size: diskSize})
	if r.anchor(4, 0); r.m.Disk().Shedding {
		t.Fatal("it sheds with room for its own snapshot")
	}
	r.m.Offered(snapshotBytes + 2*margin)
	if r.anchor(4, shedEvery); !r.m.Disk().Shedding {
		t.Error("it waits for room that it could make")
	}
}

func TestASnapshotThatNeedsTheBatchesRoomIsFetchedOnceAMinute(t *testing.T) {
	r := newRig(t)
	r.m.SetDisk(Disk{Free: snapshotBytes, Size: diskSize})
	r.m.Offered(3 * snapshotBytes)
	r.stored = 2 * snapshotBytes
	if r.anchor(0, shedEvery); r.m.HasRoomToJump() {
		t.Fatal("it fetches one that can't fit")
	}
	r.stored = 3 * snapshotBytes
	if r.anchor(0, shedEvery); !r.m.HasRoomToJump() {
		t.Fatal("it fetches none")
	}
	r.m.DidNotFit()
	if r.anchor(0, refetchAfter-shedEvery); r.m.HasRoomToJump() {
		t.Error("it fetches one after another")
	}
	if r.anchor(0, shedEvery); !r.m.HasRoomToJump() {
		t.Error("it never tries again")
	}
}

func TestASnapshotOnOfferStopsNoBatchBlockOrPayment(t *testing.T) {
	type stops struct{ batches, payments, blocks bool }
	stopsWith := func(free, offered int64) stops {
		r := newRig(t)
		r.m.SetDisk(Disk{Free: free, Size: diskSize})
		r.m.Offered(offered)
		r.anchor(0, shedEvery)
		return stops{r.m.Disk().Full, r.m.Disk().Paused, !r.m.HasRoomForBlocks()}
	}
	if tight, roomy := stopsWith(0, 0), stopsWith(diskSize/2, 0); tight == (stops{}) || roomy != (stops{}) {
		t.Fatalf("with no offer, a full disk stops %+v, and a half-empty one %+v", tight, roomy)
	}
	for free := int64(0); free <= diskSize/2; free += margin / 8 {
		if got, want := stopsWith(free, diskSize), stopsWith(free, 0); got != want {
			t.Errorf("with %d bytes free it stops %+v, and without the offer %+v", free, got, want)
		}
	}
}

func TestAFetchedSnapshotMayTakeTheRoomOfTheNodesOwn(t *testing.T) {
	r := newRig(t)
	r.m.SetDisk(Disk{Free: snapshotBytes / 2, Size: diskSize})
	if r.saved = snapshotBytes; !r.m.HasRoomToJump() || !r.m.JumpReplacesLedger() {
		t.Error("it waits for room that its own snapshot takes")
	}
}

func TestDamageIsMendedAtOnceAndThenTriedAgain(t *testing.T) {
	r := newRig(t)
	r.anchor(1, 0)
	r.damaged = true
	for i, after := range []time.Duration{0, retryAfter / 2, retryAfter / 2} {
		if r.anchor(1, after); len(r.snapshots) != 1+i/2 || !r.m.Disk().Damaged {
			t.Errorf("at step %d it has tried %d times, and says %+v", i, len(r.snapshots), r.m.Disk())
		}
	}
}

func TestTheHeadIsSavedOnlyAtNoCostInHistory(t *testing.T) {
	for free, want := range map[int64]bool{diskSize: true, snapshotBytes + 2*margin: false} {
		r := newRig(t)
		noting := fullStore{r, map[string]bool{}}
		r.m.cfg.Store, r.m.cfg.Freeze = noting, func(_ chain.BatchRef, done func(*store.View)) { done(new(store.View)) }
		r.m.SetDisk(Disk{Free: free, Size: diskSize})
		r.anchor(4, 0)
		r.anchor(4, restingAfter)
		r.m.Step(Input{AtTip: true})
		r.queue.Drain()
		if noting.tried["head"] != want {
			t.Errorf("with %d bytes free, it tried %v", free, noting.tried)
		}
	}
}
