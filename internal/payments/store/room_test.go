package store

import (
	"strings"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func TestSheddingFreesBatchesWithNoNewSnapshotAndTheStoreReopens(t *testing.T) {
	w, dir := newWorld(t, 40, 1), disk.NewMemory()
	line := w.line(w.root, 40)
	b := w.open(t, dir)
	addAll(t, b, line)
	for _, at := range []*made{line[19], line[29]} {
		must.Do(b.Finalize(at.block()))
		must.Do(b.Snapshot())
	}
	if limit := must.Get(b.Shed(Room{Lacking: 4 * minBatchBytes})); limit == 0 || limit >= 20 || len(b.Snapshots()) != 2 {
		t.Fatalf("a little room cost the batches up to %d, and left the snapshots %v", limit, b.Snapshots())
	}
	must.Do(b.Prune(must.Get(b.Shed(Room{Lacking: 1 << 30})), nil))
	must.Do(b.Close())
	b = w.open(t, dir)
	if b.HasBody(line[22].ref().ID) {
		t.Error("a batch from before the newest snapshot is still stored")
	}
	must.Do(b.MoveTo(line[39].ref()))
	w.wantState(t, b.Head, line[39])
}

func TestSheddingFreesAHistoryThatFillsLessThanOneFile(t *testing.T) {
	w, dir := newWorld(t, 40, 1), disk.NewMemory()
	line := w.line(w.root, 40)
	b := w.open(t, dir)
	b.options.SegmentBytes = 1 << 20
	must.Do(b.batches.log.Close())
	b.batches = must.Get(openBatches(dir, b.chainID, nil, b.options.SegmentBytes))
	shed := func() { must.Do(b.Prune(must.Get(b.Shed(Room{Free: 1 << 30, Lacking: 1 << 30})), nil)) }
	addAll(t, b, line[:36])
	shed() // Nothing is anchored, so nothing may go.
	if !b.HasBody(line[1].ref().ID) {
		t.Fatal("an unanchored batch was deleted")
	}
	addAll(t, b, line[35:])
	must.Do(b.Finalize(line[38].block()))
	shed()
	must.Do(b.Close())
	b = w.open(t, dir)
	if b.HasBody(line[35].ref().ID) {
		t.Error("the anchored history is still stored")
	}
	must.Do(b.MoveTo(line[39].ref()))
	w.wantState(t, b.Head, line[39])
}

func TestAStoreOpensThoughItsIndexFilesDoNotFit(t *testing.T) {
	w, dir, line := sample(t)
	removed := 0
	for _, name := range must.Get(dir.List()) {
		if strings.HasSuffix(name, ".index") {
			must.Pass(t, dir.Remove(name))
			removed++
		}
	}
	dir.SetHook(func(op disk.Op, name string) error {
		if op == disk.Write && strings.Contains(name, ".index") {
			return syscall.ENOSPC
		}
		return nil
	})
	if _, err := w.openDeferred(t, dir).Batch(line[8].ref().ID); err != nil || removed == 0 {
		t.Errorf("with %d index files gone: %v", removed, err)
	}
}

func TestPruningLeavesOnlyTheFilesOfSparedBatches(t *testing.T) {
	w, dir := newWorld(t, 40, 1), disk.NewMemory()
	orphan, line := w.line(w.root, 1)[1], w.line(w.root, 40)
	b := w.open(t, dir)
	must.Do(b.Add(orphan.Batch))
	addAll(t, b, line)
	must.Pass(t, b.Finalize(line[30].block()), b.Snapshot(), b.Prune(30, map[chain.Hash]bool{orphan.ref().ID: true}), b.Close())
	b = w.open(t, dir)
	if wantBatch(t, b, orphan); b.HasBody(line[15].ref().ID) {
		t.Error("the orphan keeps the batches that were stored after it")
	}
	if must.Do(b.Prune(30, nil)); b.HasBody(orphan.ref().ID) {
		t.Error("the orphan stays for good")
	}
}

func TestABatchAsLargeAsAFileSharesNoneWithAnOrphan(t *testing.T) {
	w := newWorld(t, 40, 1)
	b := must.Get(Open(disk.NewMemory(), w.genesis, w.opening, Options{SegmentBytes: 1500}))
	line, large := w.line(w.root, 40), 0
	addAll(t, b, line)
	for _, file := range b.batches.filesBelow(41) {
		for _, id := range file.batches {
			if len(must.Get(b.Batch(id)).Body) < 1500 {
				continue
			}
			if large++; len(file.batches) > 1 {
				t.Errorf("file %d has %d batches in %d bytes", file.segment, len(file.batches), file.bytes)
			}
		}
	}
	if large == 0 {
		t.Error("no batch was large")
	}
}

func TestASavedHeadGoesForRoom(t *testing.T) {
	w, dir, line := sample(t)
	b := w.open(t, dir)
	must.Pass(t, b.SaveHead(must.Get(b.Freeze(line[8].ref()))))
	if w.open(t, dir.Clone()).SavedHead().Seq == 0 {
		t.Fatal("no head was saved")
	}
	must.Get(b.Shed(Room{Lacking: 1 << 30}))
	b = w.open(t, dir)
	if b.SavedHead().Seq != 0 {
		t.Error("a disk that is short of room keeps the saved head")
	}
	must.Pass(t, b.MoveTo(line[8].ref()))
	w.wantState(t, b.Head, line[8])
}
