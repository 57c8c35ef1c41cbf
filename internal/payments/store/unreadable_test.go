package store

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
)

// A badSector fails the reads of one byte of one file, or its opening if that is at -1.
type badSector struct {
	disk.Dir
	name string
	at   int64
}

type badSectorFile struct {
	disk.File
	at int64
}

func (d *badSector) Open(name string) (disk.File, error) {
	if name == d.name && d.at < 0 {
		return nil, syscall.EIO
	}
	file, err := d.Dir.Open(name)
	if name == d.name {
		file = badSectorFile{file, d.at}
	}
	return file, err
}

func (d *badSector) Remove(name string) error {
	if name == d.name {
		d.name = ""
	}
	return d.Dir.Remove(name)
}

func (f badSectorFile) ReadAt(buf []byte, from int64) (int, error) {
	if from <= f.at && f.at < from+int64(len(buf)) {
		return 0, [...]error{syscall.EIO, syscall.EBADMSG}[min(f.at, 1)]
	}
	return f.File.ReadAt(buf, from)
}

// snapshotChild takes a snapshot that has room for its copy, and prunes.
func (w *world) snapshotChild(t *testing.T, b *Store, parent *made) *made {
	t.Helper()
	tip := w.child(parent)
	must.Pass(t, b.Add(tip.Batch), b.Finalize(tip.block()))
	if err := b.Snapshot(); !errors.Is(err, ErrFlawed) {
		must.Pass(t, err)
	}
	must.Pass(t, b.Prune(tip.Header.Seq, nil))
	return tip
}

func TestASnapshotsFileThatCannotBeReadCountsAsDamaged(t *testing.T) {
	w := orderWorld(t, 100, 3)
	b, whole, line := w.aged(t, 4)
	tip := w.snapshotChild(t, b, line[4])
	for _, name := range must.Get(whole.List()) {
		if !strings.Contains(name, "snapshot-") {
			continue
		}
		for _, at := range []int{-1, 0, len(must.Get(disk.ReadAll(whole, name))) - 1} {
			b := w.open(t, &badSector{whole.Clone(), name, int64(at)})
			must.Pass(t, b.Finalize(tip.block()))
			w.wantState(t, b.Final, tip)
		}
	}
}

func TestALargeBaseIsCopiedAtOnceIfBothFit(t *testing.T) {
	for _, bases := range []float64{1.5, 2.9, 4} {
		w, dir, options := orderWorld(t, 300, 3), disk.NewMemory(), small
		options.CopyAtOnceFrom = 1
		b, tip := w.openSharing(t, dir, options), w.child(w.root)
		must.Pass(t, b.Add(tip.Batch), b.Finalize(tip.block()))
		// A node counts no room as ample that its next snapshot needs.
		room := Room{Free: AnyRoom.Free, Ample: int64(bases*float64(b.SnapshotBytes())) - b.NextSnapshotBytes()}
		must.Pass(t, b.SaveSnapshot(b.StillFinal(), ForRestarts, room))
		base := snapshotFiles(dir)[0]
		if copied := slices.Contains(must.Get(dir.List()), copyPrefix+base); copied != (bases > 2) {
			t.Fatalf("with room for %.1f bases, it has a copy: %t", bases, copied)
		}
		touched := false
		dir.SetHook(func(_ disk.Op, name string) error {
			touched = touched || name == copyPrefix+base+disk.TempSuffix
			return nil
		})
		tip = w.snapshotChild(t, b, tip)
		if touched != (bases < 2) {
			t.Errorf("with room for %.1f bases, the next snapshot copied the base: %t", bases, touched)
		}
		must.Pass(t, dir.Remove(base))
		w.wantState(t, w.open(t, dir).Final, tip)
	}
}

func TestNoFailureOfASpareCopyStopsTheStore(t *testing.T) {
	for name, harm := range map[string]func(*disk.Memory){
		"deleted": func(dir *disk.Memory) {
			for _, name := range must.Get(dir.List()) {
				if strings.HasPrefix(name, copyPrefix) {
					must.Do(dir.Remove(name))
				}
			}
		},
		"not written": func(dir *disk.Memory) {
			dir.SetHook(func(_ disk.Op, name string) error {
				if strings.HasPrefix(name, copyPrefix) {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := orderWorld(t, 300, 3)
			b, dir, line := w.aged(t, 4)
			tip := w.snapshotChild(t, b, line[4])
			harm(dir)
			tip = w.snapshotChild(t, b, tip)
			dir.SetHook(nil)
			tip = w.snapshotChild(t, b, tip)
			must.Pass(t, dir.Remove(snapshotFiles(dir)[0]))
			w.wantState(t, w.open(t, dir).Final, tip)
		})
	}
}

func TestADamagedFirstSnapshotNeedsNoAccountsFile(t *testing.T) {
	w, dir := newWorld(t, 40, 1), disk.NewMemory()
	tip := w.line(w.root, 3)[3]
	peer := w.snapshotted(t, disk.NewMemory(), tip)
	w.snapshotted(t, dir, tip)
	disktest.Rewrite(t, dir, snapshotFiles(dir)[0], flip(0))
	options := small
	options.DeferOpening = true
	for _, missing := range []error{ErrNoOpening, syscall.ENOENT} {
		b, err := Open(dir.Clone(), w.genesis, func() (io.ReadCloser, error) { return nil, missing }, options)
		if must.Pass(t, err); !b.Bare() {
			t.Fatal("it claims to have a ledger")
		}
		must.Pass(t, b.Restore(fetch(t, b, peer, tip.block()), Shortfall{}))
		w.wantState(t, b.Final, tip)
	}
}

func TestNoStaleStateReplacesSnapshotsThatCouldNotBeRead(t *testing.T) {
	w := orderWorld(t, 60, 3)
	current, whole, line := w.aged(t, 12)
	stale := w.snapshotted(t, disk.NewMemory(), line[2])
	for way, replace := range []func(*Store) error{
		func(b *Store) error { return b.Restore(fetch(t, b, stale, line[2].block()), Shortfall{}) },
		func(b *Store) error { return b.Restore(fetch(t, b, stale, line[2].block()), Shortfall{Bytes: 1}) },
		func(b *Store) error { return advance(b, line[1]) },
		func(b *Store) error {
			must.Pass(t, b.Restore(fetch(t, b, current, line[9].block()), Shortfall{})) // the stored batches lead on from it
			return nil
		},
	} {
		dir := whole.Clone()
		must.Pass(t, unlessFlawed(replace(w.open(t, &badSector{dir, snapshotFiles(dir)[0], 0}))))
		b := must.Get(w.openBare(dir))
		if err := b.Finalize(line[12].block()); err != nil {
			t.Fatalf("way %d lost the ledger: %v", way, err)
		}
		w.wantState(t, b.Final, line[12])
	}
}

// A cable or a controller can give wrong bytes once, with no error.
func TestNoStaleStateReplacesSnapshotsThatFailedTheirChecksum(t *testing.T) {
	w := orderWorld(t, 60, 3)
	_, whole, line := w.aged(t, 12)
	stale, base := w.snapshotted(t, disk.NewMemory(), line[2]), snapshotFiles(whole)[0]
	for _, at := range []int{0, int(must.Get(disk.SizeOf(whole, base))) - 1} {
		dir := whole.Clone()
		disktest.Rewrite(t, dir, base, flip(at))
		b := w.open(t, dir)
		disktest.Rewrite(t, dir, base, flip(at))
		wantError(t, b.Restore(fetch(t, b, stale, line[2].block()), Shortfall{}), ErrFlawed)
		b = must.Get(w.openBare(dir))
		must.Pass(t, b.Finalize(line[12].block()))
		w.wantState(t, b.Final, line[12])
	}
}
