package store

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/slow"
)

func nameOf(m *made) string { return snapshotName{m.block().Height, m.Header.Seq}.String() }

func wantMessage(t must.Test, err error, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Fatalf("got %v, want an error with %q", err, part)
		}
	}
}

// sample returns a folder with snapshots at batches 4 and 6 of 8.
func sample(t must.Test) (*world, *disk.Memory, []*made) {
	w, dir := newWorld(t, 20, 1), disk.NewMemory()
	line := w.line(w.root, 8)
	addAll(t, w.snapshotted(t, dir, line[4], line[6]), line[6:])
	return w, dir, line
}

// neverWrong opens a folder that may be damaged. Each answer must be right or a named error.
func neverWrong(t must.Test, w *world, dir disk.Dir, line []*made, name string) (noticed bool) {
	t.Helper()
	ok := func(err error) bool {
		if err != nil && !errors.Is(err, ErrNotFound) {
			wantMessage(t, err, name)
			noticed = true
		}
		return err == nil
	}
	b, err := Open(dir, w.genesis, w.opening, small)
	if !ok(err) {
		return true
	}
	ok(errors.Join(b.Repairs()...))
	w.wantState(t, b.Final, w.byRef[b.Base().Tip])
	for _, m := range line[1:] {
		if batch, err := b.Batch(m.ref().ID); ok(err) && !bytes.Equal(batch.Body, m.Body) {
			t.Fatalf("batch %d is wrong", m.Header.Seq)
		}
		for i := range m.Len() {
			if p, result, err := b.Entry(m.ref().ID, i); ok(err) && (p != m.Payment(i) || result != m.Result(i)) {
				t.Fatalf("entry %d of batch %d is wrong", i, m.Header.Seq)
			}
		}
		for index := range uint64(4) {
			if piece, err := b.Piece(uint64(m.block().Height), index); ok(err) {
				must.Pass(t, b.NewDownload(m.block()).Accept(piece))
			}
		}
	}
	if len(b.batches.passedOver) > 0 {
		refill(t, b, line)
	}
	if tip := line[len(line)-1]; ok(b.MoveTo(tip.ref())) {
		w.wantState(t, b.Head, tip)
	}
	return noticed
}

func TestFlippedBytesAreNoticed(t *testing.T) {
	slow.NeedsFaultsTag(t)
	w, whole, line := sample(t)
	names, _ := whole.List()
	for _, name := range names {
		data, _ := disk.ReadAll(whole, name)
		for at := 0; at < len(data); at += 1 + w.rng.IntN(5) {
			dir := whole.Clone()
			disktest.Rewrite(t, dir, name, flip(at))
			noticed := neverWrong(t, w, dir, line, name)
			if after, _ := disk.ReadAll(dir, name); !noticed && !bytes.Equal(after, data) {
				t.Fatalf("byte %d of %s was neither reported nor rebuilt", at, name)
			}
		}
	}
}

func TestLastSegmentCutAtEveryByte(t *testing.T) {
	slow.Test(t)
	w, whole, line := sample(t)
	_, last := w.open(t, whole).batches.log.Segments()
	name := reclog.FileName(batchLog, last)
	data, _ := disk.ReadAll(whole, name)
	for size := range data {
		dir := whole.Clone()
		disktest.Rewrite(t, dir, name, func(data []byte) []byte { return data[:size] })
		b := w.open(t, dir)
		addAll(t, b, line[6:])
		must.Pass(t, b.MoveTo(line[8].ref()))
		wantBatch(t, b, line[8])
	}
}

func TestDamagedSnapshotsFallBackOnlyWhereBatchesReach(t *testing.T) {
	w, whole, line := sample(t)
	for name, c := range map[string]struct {
		prune   bool
		damaged []*made
		want    *made
	}{
		"to the older":    {true, []*made{line[6]}, line[4]},
		"to genesis":      {false, []*made{line[6], line[4]}, line[0]},
		"not once pruned": {true, []*made{line[6], line[4]}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			dir := whole.Clone()
			if c.prune {
				must.Pass(t, w.open(t, dir).Prune(4, nil))
			}
			for _, m := range c.damaged {
				disktest.Rewrite(t, dir, nameOf(m), flip(40))
			}
			before, _ := dir.List()
			b, err := Open(dir, w.genesis, w.opening, small)
			if c.want == nil {
				must.Pass(t, err)
				wantMessage(t, errors.Join(b.Repairs()...), nameOf(line[6])+" is damaged", errStateLost.Error())
				w.wantState(t, b.Final, line[0])
				if after := slices.DeleteFunc(must.Get(dir.List()), func(name string) bool { return name == borrowedMark }); !slices.Equal(before, after) {
					t.Fatalf("a start with no sound state left %v of %v", after, before)
				}
				return
			}
			must.Pass(t, err)
			if w.wantState(t, b.Final, c.want); len(b.Repairs()) != len(c.damaged) {
				t.Fatalf("repairs: %v", b.Repairs())
			}
			must.Pass(t, b.Finalize(line[6].block()), b.Snapshot())
			w.wantState(t, w.open(t, dir).Final, line[6])
		})
	}
}

func TestOpenRefusesWhatItCannotTrust(t *testing.T) {
	w, whole, line := sample(t)
	open := func(dir disk.Dir, w *world) error {
		_, err := Open(dir, w.genesis, w.opening, small)
		return err
	}
	other := newWorld(t, 21, 1)
	wantMessage(t, open(whole, other), "of another chain")
	snapshotOnly := disk.NewMemory()
	must.Pass(t, disk.Replace(snapshotOnly, nameOf(line[6]), disk.Bytes(must.Get(disk.ReadAll(whole, nameOf(line[6]))))))
	wantMessage(t, open(snapshotOnly, other), "belongs to chain")

	fetched := disk.NewMemory()
	joiner := w.open(t, fetched)
	must.Pass(t, joiner.Restore(fetch(t, joiner, w.open(t, whole), line[6].block()), Shortfall{}))
	disktest.Rewrite(t, fetched, nameOf(line[6]), func(data []byte) []byte { return data[:5] })
	wantMessage(t, errors.Join(w.open(t, fetched).Repairs()...), "is damaged", errStateLost.Error())

	must.Pass(t, w.open(t, whole).Prune(4, nil), whole.Remove(nameOf(line[4])), whole.Remove(nameOf(line[6])))
	bereft := w.open(t, whole)
	wantMessage(t, errors.Join(bereft.Repairs()...), "a snapshot or the first batches are missing")
	w.wantState(t, bereft.Final, line[0])

	other.accounts = w.accounts
	wantMessage(t, open(disk.NewMemory(), other), "the accounts file has ledger root")
}

var update = flag.Bool("update", false, "write testdata/v1, if it is missing")

// The files are also a record of the hashes, so this fails if the ledger root's layout changes.
func TestVersion1Opens(t *testing.T) {
	const golden = "testdata/v1"
	w, fresh, _ := sample(t)
	if *update {
		must.Pass(t, os.Mkdir(golden, 0o755))
		names, _ := fresh.List()
		for _, name := range names {
			data, _ := disk.ReadAll(fresh, name)
			must.Pass(t, os.WriteFile(filepath.Join(golden, name), data, 0o644))
		}
	}
	path := t.TempDir()
	must.Pass(t, os.CopyFS(path, os.DirFS(golden)))
	real, err := disk.OS(path)
	must.Pass(t, err)
	first := w.open(t, real) // the indexes of version 1 name no chain, so it writes them again
	stored := first.Stored()
	if !slices.Equal(first.Snapshots(), []chain.Height{8, 12}) || len(first.Repairs()) > 0 {
		t.Fatalf("at first, snapshots %v and repairs %v", first.Snapshots(), first.Repairs())
	}
	must.Pass(t, first.Close())
	dir := countingDir{real, map[string]int{}}
	b := w.open(t, dir)
	defer b.Close()
	if !slices.Equal(b.Snapshots(), []chain.Height{8, 12}) || !slices.Equal(b.Stored(), stored) || dir.read["batches-000001.log"] > 64 {
		t.Fatalf("snapshots %v, reads %v, repairs %v", b.Snapshots(), dir.read, b.Repairs())
	}
	tip := w.root
	for _, header := range b.Stored()[1:] {
		batch, err := b.Batch(header.ID())
		must.Pass(t, err)
		var payments []chain.Payment
		for i := range batch.Len() {
			payments = append(payments, batch.Payment(i))
		}
		after, body := tip.after.Next(payments, header.Time, maxBatch)
		tip = &made{Batch: chain.NewBatch(b.chainID, tip.ref(), header.Time, body, after.Root()), after: after}
		w.byRef[tip.ref()] = tip
		wantBatch(t, b, tip)
	}
	must.Pass(t, b.MoveTo(tip.ref()))
	if w.wantState(t, b.Head, tip); tip.Header.Seq != 8 {
		t.Fatalf("found %d batches", tip.Header.Seq)
	}
}

func FuzzFiles(f *testing.F) {
	w, whole, line := sample(f)
	names, _ := whole.List()
	for i, name := range names {
		data, _ := disk.ReadAll(whole, name)
		f.Add(uint8(i), data)
	}
	f.Fuzz(func(t *testing.T, i uint8, data []byte) {
		dir, name := whole.Clone(), names[int(i)%len(names)]
		disktest.Rewrite(t, dir, name, func([]byte) []byte { return data })
		neverWrong(t, w, dir, line, name)
	})
}

func FuzzRecord(f *testing.F) {
	w := newWorld(f, 3, 1)
	f.Add(slices.Concat(encodeRecord(w.child(w.root).Batch)...))
	f.Fuzz(func(t *testing.T, record []byte) {
		if batch, err := decodeRecord(record); err == nil {
			if !bytes.HasPrefix(record, slices.Concat(encodeRecord(batch)[:2]...)) {
				t.Fatal("the batch does not encode as it was read")
			}
		}
	})
}

func FuzzPiece(f *testing.F) {
	w, dir, line := sample(f)
	b := w.open(f, dir)
	piece, err := b.Piece(12, 1)
	must.Pass(f, err)
	f.Add(codec.Encode(piece))
	f.Fuzz(func(t *testing.T, data []byte) {
		var piece SnapshotPiece
		if codec.Decode(data, &piece) != nil || b.NewDownload(line[6].block()).Accept(&piece) != nil {
			return
		}
		if want, err := b.Piece(12, piece.Index); err != nil || !bytes.Equal(piece.Accounts, want.Accounts) || piece.Total != want.Total {
			t.Fatalf("accepted a piece that the snapshot lacks: %v", err)
		}
	})
}
