package store

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
)

// oneFile returns a folder with no snapshot, whose batches share a file.
func oneFile(t *testing.T) (*world, *disk.Memory, []*made, *Store) {
	t.Helper()
	w, dir := newWorld(t, 20, 1), disk.NewMemory()
	line, b := w.line(w.root, 4), must.Get(Open(dir, w.genesis, w.opening))
	addAll(t, b, line)
	return w, dir, line, b
}

// refill stores the batches that a start has passed over, as its peers would supply them.
func refill(t must.Test, b *Store, line []*made) (lacked []uint64) {
	t.Helper()
	for _, m := range line[b.Base().Tip.Seq+1:] {
		if !b.HasBody(m.ref().ID) {
			must.Pass(t, b.Add(m.Batch))
			lacked = append(lacked, m.Header.Seq)
		}
	}
	return lacked
}

func TestAStartLosesOnlyTheBatchThatIsDamaged(t *testing.T) {
	w, whole, line, written := oneFile(t)
	name := reclog.FileName(batchLog, 1)
	for _, m := range line[1:] {
		record := must.Get(written.batches.locate(m.ref().ID)).record
		// These are in the length, the checksum, the header, the body and the last group's checksum.
		for _, at := range []int{0, 3, 4, 8, 9, 8 + bodyOffset - 1, 8 + bodyOffset, 7 + int(record.Length)} {
			dir := whole.Clone()
			disktest.Rewrite(t, dir, name, flip(int(record.Offset)+at))
			for _, want := range [][]uint64{{m.Header.Seq}, nil} { // the second start finds what the first has fetched
				b := w.open(t, dir)
				wantMessage(t, errors.Join(b.Repairs()...), name)
				if lacked := refill(t, b, line); !slices.Equal(lacked, want) {
					t.Fatalf("with byte %d of batch %d damaged, it lacked %v", at, m.Header.Seq, lacked)
				}
				must.Pass(t, b.MoveTo(line[4].ref()))
				w.wantState(t, b.Head, line[4])
			}
		}
	}
}

func TestABadSectorCostsAStartOnlyTheBatchesInIt(t *testing.T) {
	const sector = 4096
	w, dir := newWorld(t, 20, 1), disk.NewMemory()
	line, written := w.line(w.root, 40), must.Get(Open(dir, w.genesis, w.opening))
	addAll(t, written, line)
	b := w.open(t, &badSector{dir, reclog.FileName(batchLog, 1), 2*sector + 1})
	after := 0
	for _, m := range line[1:] {
		record := must.Get(written.batches.locate(m.ref().ID)).record
		if record.Offset >= 3*sector {
			after++
		}
		if sound := record.Offset >= 3*sector || record.Offset+8+int64(record.Length) <= 2*sector; b.HasBody(m.ref().ID) != sound {
			t.Errorf("batch %d, at byte %d, is sound: %t", m.Header.Seq, record.Offset, sound)
		}
	}
	if after == 0 {
		t.Error("no batch follows the sector")
	}
}

func TestBatchesThatOneStartCouldNotReadAreThereAtTheNext(t *testing.T) {
	w, dir, line, written := oneFile(t)
	at := must.Get(written.batches.locate(line[2].ref().ID)).record.Offset
	b := w.open(t, &badSector{dir, reclog.FileName(batchLog, 1), at})
	if b.HasBody(line[2].ref().ID) {
		t.Fatal("it claims the batch that it could not read")
	}
	addAll(t, b, w.line(w.root, 8)) // a rival line, which seals the file
	if lacked := refill(t, w.open(t, dir), line); len(lacked) > 0 {
		t.Errorf("it has lost batches %v", lacked)
	}
}

func TestAStartDoesWithoutTheBatchThatAnExecutionFoundDamaged(t *testing.T) {
	w, dir := newWorld(t, 20, 1), disk.NewMemory()
	line, b := w.line(w.root, 8), w.open(t, dir)
	addAll(t, b, line)
	record := must.Get(b.batches.locate(line[2].ref().ID)).record
	disktest.Rewrite(t, dir, reclog.FileName(batchLog, record.Segment), flip(int(record.Offset)+bodyOffset))
	b = w.open(t, dir)
	if failure := b.MoveTo(line[8].ref()); !must.Get(b.LeaveOut(failure)) {
		t.Fatalf("the execution gave %v", failure)
	}
	b = w.open(t, dir)
	if lacked := refill(t, b, line); !slices.Equal(lacked, []uint64{2}) {
		t.Errorf("it lacked %v", lacked)
	}
	must.Pass(t, b.MoveTo(line[8].ref()))
	w.wantState(t, b.Head, line[8])
}

func TestAStartLosesNoBatchWithAFilesHeader(t *testing.T) {
	w, whole, line := sample(t)
	for _, number := range must.Get(reclog.Numbers(whole, batchLog)) {
		dir, name := whole.Clone(), reclog.FileName(batchLog, number)
		disktest.Rewrite(t, dir, name, flip(0))
		for range 2 {
			b := w.open(t, dir)
			wantMessage(t, errors.Join(b.Repairs()...), name)
			for _, m := range line[1:] {
				wantBatch(t, b, m)
			}
		}
	}
}

func TestAStartDoesWithoutAMissingFileUntilItsBatchesArePutBack(t *testing.T) {
	w, whole, line := sample(t)
	for _, number := range must.Get(reclog.Numbers(whole, batchLog)) {
		dir := whole.Clone()
		must.Pass(t, dir.Remove(reclog.FileName(batchLog, number)))
		b, lacked := w.open(t, dir), []*chain.Batch(nil)
		for _, m := range line[1:] {
			if !b.HasBody(m.ref().ID) {
				lacked = append(lacked, m.Batch)
			}
		}
		if len(lacked) == 0 || len(b.Repairs()) == 0 {
			t.Fatalf("without file %d it lacks %d batches, and reports %v", number, len(lacked), b.Repairs())
		}
		must.Pass(t, b.PutBack(lacked))
		for _, b := range []*Store{b, w.open(t, dir)} {
			for _, m := range line[1:] {
				wantBatch(t, b, m)
			}
		}
	}
}
