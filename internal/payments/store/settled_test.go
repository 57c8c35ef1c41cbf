package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

// orphansWithOneOwed stores 100 spared batches. Only the first has payments, and only its last is open after the anchored batch.
func orphansWithOneOwed(t *testing.T, w *world, dir disk.Dir) (b *Store, orphans []*made, anchored *made, spared map[chain.Hash]bool) {
	var payments []chain.Payment
	for nonce := range uint64(2) {
		payments = append(payments, chain.Payment{From: ledgertest.Address(0), To: ledgertest.Address(1), Amount: 1, Nonce: nonce, Expires: w.genesis.Time.Seconds() + 600})
	}
	run := func(length int, payments []chain.Payment) []*made {
		line := []*made{w.root}
		for i := range length {
			m, at := &made{parent: line[i]}, line[i].Header.Time+1
			var body []byte
			m.after, body = line[i].after.Next(payments, at, maxBatch)
			m.Batch = chain.NewBatch(w.genesis.ChainID(), line[i].ref(), at, body, m.after.Root())
			line, payments = append(line, m), nil
		}
		return line
	}
	b, orphans, spared = w.open(t, dir), run(100, payments), map[chain.Hash]bool{}
	addAll(t, b, orphans)
	for _, m := range orphans[1:] {
		spared[m.ref().ID] = true
	}
	return b, orphans[1:], run(110, payments[:1])[110], spared
}

func TestASnapshotThatSettlesTooLittleDeletesNothing(t *testing.T) {
	w := newWorld(t, 40, 1)
	b, orphans, anchored, spared := orphansWithOneOwed(t, w, disk.NewMemory())
	peer := w.snapshotted(t, disk.NewMemory(), anchored)
	for _, short := range []Shortfall{{Bytes: b.BytesBelow(math.MaxUint64), Below: math.MaxUint64, Spared: spared}, {Bytes: 1, Below: 0, Spared: spared}} {
		wantError(t, b.Restore(fetch(t, b, peer, anchored.block()), short), ErrNoRoom)
		for _, m := range orphans {
			wantBatch(t, b, m)
		}
	}
}

func TestPowerLossWhileASnapshotReplacesOrphansKeepsWhatIsOwed(t *testing.T) {
	w, whole, errCut := newWorld(t, 40, 1), disk.NewMemory(), errors.New("power cut")
	_, orphans, anchored, spared := orphansWithOneOwed(t, w, whole)
	peer := w.snapshotted(t, disk.NewMemory(), anchored)
	for changes, done := 0, false; !done; changes++ {
		dir := whole.Clone()
		b := w.open(t, dir)
		dir.FailAfter(changes, errCut)
		err := b.Restore(fetch(t, b, peer, anchored.block()), Shortfall{Bytes: small.SegmentBytes, Below: math.MaxUint64, Spared: spared})
		if done = err == nil; !done {
			wantError(t, err, errCut)
		}
		b = w.open(t, dir.Crash(rand.New(rand.NewPCG(uint64(changes), 0))))
		wantOwedKept(t, b, orphans, changes)
		if done && (b.Base() != anchored.block() || b.HasBody(orphans[35].ref().ID)) {
			t.Error("the snapshot did not take the orphans' place")
		}
	}
}

func TestASnapshotWhoseRoomIsTakenMakesMore(t *testing.T) {
	w, whole, errCut := newWorld(t, 40, 1), disk.NewMemory(), errors.New("power cut")
	_, orphans, anchored, spared := orphansWithOneOwed(t, w, whole)
	peer := w.snapshotted(t, disk.NewMemory(), anchored)
	for changes, done := 0, false; !done; changes++ {
		dir := whole.Clone()
		b := w.open(t, dir)
		left := changes
		dir.SetHook(func(op disk.Op, name string) error {
			if left--; left < 0 {
				return errCut
			}
			if op == disk.Write && strings.HasPrefix(name, "snapshot-") && b.HasBody(orphans[70].ref().ID) {
				return syscall.ENOSPC
			}
			return nil
		})
		err := b.Restore(fetch(t, b, peer, anchored.block()), Shortfall{Bytes: 1, Below: math.MaxUint64, Spared: spared})
		if done = err == nil; !done && !errors.Is(err, errCut) {
			t.Fatalf("after %d changes: %v", changes, err)
		}
		b = w.open(t, dir.Crash(rand.New(rand.NewPCG(uint64(changes), 0))))
		wantOwedKept(t, b, orphans, changes)
		if done && b.Base() != anchored.block() {
			t.Error("the snapshot was not saved")
		}
	}
}

func TestAFetchedSnapshotLeavesRoomForTheBatchesAfterIt(t *testing.T) {
	w, whole, errCut := newWorld(t, 40, 1), disk.NewMemory(), errors.New("power cut")
	_, orphans, anchored, spared := orphansWithOneOwed(t, w, whole)
	peer := w.snapshotted(t, disk.NewMemory(), anchored)
	for _, lacking := range []int64{0, 1} {
		for changes, done := 0, false; !done; changes++ {
			dir := whole.Clone()
			b := w.open(t, dir)
			before := b.BytesBelow(math.MaxUint64)
			dir.FailAfter(changes, errCut)
			err := b.Restore(fetch(t, b, peer, anchored.block()), Shortfall{Bytes: lacking, Then: before / 3, Below: math.MaxUint64, Spared: spared})
			if done = err == nil; !done {
				wantError(t, err, errCut)
			}
			b = w.open(t, dir.Crash(rand.New(rand.NewPCG(uint64(changes), 0))))
			wantOwedKept(t, b, orphans, changes)
			if after := b.BytesBelow(math.MaxUint64); done && (after > before-before/3 || !b.HasBody(orphans[90].ref().ID)) {
				t.Errorf("asked to free a third of %d bytes, it has kept %d", before, after)
			}
		}
	}
}

func wantOwedKept(t *testing.T, b *Store, orphans []*made, changes int) {
	t.Helper()
	wantBatch(t, b, orphans[0])
	for _, m := range orphans {
		if !b.HasBody(m.ref().ID) && b.Settled()[m.ref().ID] != m.Header {
			t.Fatalf("after %d changes the header of orphan %d is lost", changes, m.Header.Seq)
		}
	}
}

// A node starts afresh after an error that says that its disk is full.
func TestAStartGoesOnFromASnapshotThatFoundNoRoomAfterAllDeletions(t *testing.T) {
	w, dir := newWorld(t, 40, 1), disk.NewMemory()
	b, orphans, anchored, spared := orphansWithOneOwed(t, w, dir)
	peer := w.snapshotted(t, disk.NewMemory(), anchored)
	dir.SetHook(func(op disk.Op, name string) error {
		if op == disk.Write && strings.HasPrefix(name, "snapshot-") {
			return syscall.ENOSPC
		}
		return nil
	})
	if err := b.Restore(fetch(t, b, peer, anchored.block()), Shortfall{Bytes: 1, Below: math.MaxUint64, Spared: spared}); !disk.IsFull(err) || errors.Is(err, ErrNoRoom) {
		t.Fatalf("with batches deleted and no snapshot saved, it said %v", err)
	}
	dir = dir.Crash(rand.New(rand.NewPCG(1, 0)))
	b = w.open(t, dir)
	wantOwedKept(t, b, orphans, 0)
	if err := b.Restore(fetch(t, b, peer, anchored.block()), Shortfall{}); err != nil || w.open(t, dir).Base() != anchored.block() {
		t.Errorf("with room it did not save the snapshot: %v", err)
	}
}
