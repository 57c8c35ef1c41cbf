package store

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
)

func TestADeletedFileOfASnapshotIsMadeUpFor(t *testing.T) {
	w := orderWorld(t, 300, 3)
	_, whole, line := w.aged(t, 6)
	next := w.child(line[6])
	for i, name := range snapshotFiles(whole) {
		dir := whole.Clone()
		b, room := w.open(t, dir), noAmpleRoom
		if i > 0 {
			room.Free = b.NextSnapshotBytes()
		}
		must.Pass(t, dir.Remove(name), b.Add(next.Batch), b.Finalize(next.block()))
		wantMessage(t, b.SaveSnapshot(b.StillFinal(), ForPeers, room), name, "written again")
		w.wantSoundStart(t, dir, next)
	}
}

func TestDamageThatAPeersReadFindsIsMendedWithNoNewBlock(t *testing.T) {
	w := orderWorld(t, 300, 3)
	b, dir, line := w.aged(t, 6)
	disktest.Rewrite(t, dir, snapshotFiles(dir)[0], flip(0))
	if _, err := b.Piece(uint64(line[6].block().Height), 0); err == nil || !b.Damaged() {
		t.Fatalf("the read gave %v, and the damage was not noted", err)
	}
	wantError(t, b.SaveSnapshot(b.StillFinal(), ForPeers, Room{Free: b.NextSnapshotBytes()}), ErrFlawed)
	if fetch(t, b, w.wantSoundStart(t, dir, line[6]), line[6].block()); b.Damaged() {
		t.Error("it still calls its files damaged")
	}
}

func TestNothingIsDeletedUntilThereIsRoomToMend(t *testing.T) {
	w := orderWorld(t, 300, 3)
	b, dir, line := w.aged(t, 6)
	line = w.line(w.snapshotChild(t, b, line[6]), 4)
	disktest.Rewrite(t, dir, snapshotFiles(dir)[0], func([]byte) []byte { return nil })
	before, room := must.Get(dir.List()), Room{Free: b.NextSnapshotBytes(), Lacking: 1 << 30, Stalled: true}
	for _, m := range line[1:] {
		must.Pass(t, b.Add(m.Batch), b.Finalize(m.block()))
		wantMessage(t, b.SaveSnapshot(b.StillFinal(), ForPeers, room), "could not be mended")
		must.Pass(t, b.Prune(must.Get(b.Shed(room)), nil))
	}
	after := must.Get(dir.List())
	if gone := slices.DeleteFunc(before, func(name string) bool { return slices.Contains(after, name) }); len(gone) > 0 || !b.Damaged() {
		t.Fatalf("%v are gone; damaged: %t", gone, b.Damaged())
	}
	restarted := w.open(t, dir.Clone())
	must.Pass(t, restarted.Finalize(line[4].block()))
	w.wantState(t, restarted.Final, line[4])
	wantMessage(t, b.Snapshot(), "written again")
	w.wantSoundStart(t, dir, line[4])
}

func TestAFetchedSnapshotTakesTheRoomOfADamagedOne(t *testing.T) {
	w := orderWorld(t, 300, 3)
	peer, whole, line := w.aged(t, 6)
	whole = whole.Clone()
	base, tip := snapshotFiles(whole)[0], line[6]
	size := must.Get(disk.SizeOf(whole, base))
	disktest.Rewrite(t, whole, base, flip(int(size-1)))
	for writes, failed := 0, true; failed; writes++ {
		dir := whole.Clone()
		b := must.Get(w.openBare(dir))
		wantError(t, b.Restore(fetch(t, b, peer, tip.block()), Shortfall{Bytes: 3 * size}), ErrNoRoom)
		if snapshotFiles(dir)[0] != base {
			t.Fatal("the damaged base was deleted in vain")
		}
		dir.FailAfter(writes, syscall.EIO)
		err := b.Restore(fetch(t, b, peer, tip.block()), Shortfall{Bytes: size})
		if err != nil {
			wantError(t, err, syscall.EIO)
		}
		failed = err != nil || b.Damaged()
		if b = must.Get(w.openBare(dir.Crash(w.rng))); b.Bare() {
			must.Pass(t, b.Restore(fetch(t, b, peer, tip.block()), Shortfall{}))
		}
		w.wantState(t, b.Final, tip)
	}
}

func TestAMendOutlastsTheFileThatMadeIt(t *testing.T) {
	w, whole := orderWorld(t, 60, 3), disk.NewMemory()
	w.changes = true
	tip := w.line(w.root, 12)[12]
	base := w.snapshotted(t, whole, tip).snapshots.newest()
	if len(base.sectionsAt) == 0 {
		t.Fatal("the base has no orders")
	}
	for _, at := range append(slices.Collect(maps.Values(base.sectionsAt)), 0, accountBytes-1) {
		dir, mends := whole.Clone(), 0
		b := w.open(t, dir)
		disktest.Rewrite(t, dir, base.name.String(), flip(int(at)))
		// With no batch, the base's spans stay in the table.
		for block := tip.block(); block.Height < tip.block().Height+2*longestCycle; {
			block.Height++
			must.Pass(t, b.Finalize(block))
			if err := b.SaveSnapshot(b.StillFinal(), ForPeers, Room{Free: b.SnapshotBytes()}); err != nil {
				wantMessage(t, err, "written again")
				mends++
			}
		}
		if w.wantState(t, w.open(t, dir).Final, tip); mends != 1 {
			t.Errorf("byte %d was mended %d times", at, mends)
		}
	}
}

func TestAMendTakesTheSmallerWayIfAQuotaRefusesAWholeFile(t *testing.T) {
	w := orderWorld(t, 300, 3)
	b, dir, line := w.aged(t, 6)
	disktest.Rewrite(t, dir, snapshotFiles(dir)[0], flip(0))
	_, _ = b.Piece(uint64(line[6].block().Height), 0) // it notes the damage
	dir.SetHook(func(op disk.Op, _ string) error {
		if op != disk.Write {
			return nil
		}
		dir.SetHook(nil)
		return syscall.EDQUOT
	})
	wantMessage(t, b.Snapshot(), "written again")
	w.wantSoundStart(t, dir, line[6])
}

func TestSheddingKeepsTheCopyOfADamagedSnapshot(t *testing.T) {
	w := orderWorld(t, 300, 3)
	b, dir, line := w.aged(t, 6)
	tip := w.snapshotChild(t, b, line[6])
	disktest.Rewrite(t, dir, snapshotFiles(dir)[0], flip(0))
	must.Pass(t, b.Prune(must.Get(b.Shed(Room{Lacking: 1 << 30})), nil))
	if must.Get(w.openBare(dir.Clone())).Bare() {
		t.Fatal("no start can load the ledger")
	}
	wantMessage(t, b.SaveSnapshot(b.StillFinal(), ForPeers, Room{Free: b.NextSnapshotBytes()}), "written again")
	must.Get(b.Shed(Room{Lacking: 1 << 30}))
	if w.wantSoundStart(t, dir, tip); b.copies.bytes() > 0 {
		t.Error("the copies stay after the mend")
	}
}

func TestAFetchedStateIsKeptIfItsSaveFailsOnceTheOldFilesAreGone(t *testing.T) {
	w := orderWorld(t, 60, 3)
	peer, dir, line := w.aged(t, 3)
	dir = dir.Clone()
	b, tip := w.open(t, dir), w.snapshotChild(t, peer, line[3])
	dir.SetHook(func(op disk.Op, name string) error {
		if op == disk.Write && strings.HasPrefix(name, "snapshot-") {
			return syscall.EIO
		}
		return nil
	})
	must.Pass(t, b.Restore(fetch(t, b, peer, tip.block()), Shortfall{Bytes: 1}))
	w.wantState(t, b.Final, tip)
	dir.SetHook(nil)
	wantMessage(t, b.Snapshot(), "written again")
	w.wantSoundStart(t, dir, tip)
}
