package store

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// A failingDir fails one call, of any kind, on any file but a log of batches. If it is lasting, it fails all later calls on that name too.
type failingDir struct {
	disk.Dir
	lasting bool
	left    atomic.Int64
	struck  atomic.Pointer[string]
}

func (d *failingDir) call(name string, do func() error) error {
	if struck := d.struck.Load(); !strings.HasSuffix(name, ".log") && (d.left.Add(-1) == -1 || (d.lasting && struck != nil && *struck == name)) {
		d.struck.Store(&name)
		return syscall.EIO
	}
	return do()
}

func (d *failingDir) Open(name string) (disk.File, error) {
	f := &failingFile{dir: d, name: name}
	return f, d.call(name, func() (err error) { f.File, err = d.Dir.Open(name); return err })
}

func (d *failingDir) Remove(name string) error {
	return d.call(name, func() error { return d.Dir.Remove(name) })
}

// Rename can also fail once the name has changed, as it does if the folder's sync fails.
func (d *failingDir) Rename(from, to string) error {
	return errors.Join(d.call(to, func() error { return d.Dir.Rename(from, to) }), d.call(to, func() error { return nil }))
}

type failingFile struct {
	disk.File
	dir  *failingDir
	name string
}

func (f *failingFile) Sync() error { return f.dir.call(f.name, f.File.Sync) }

func (f *failingFile) Size() (size int64, err error) {
	err = f.dir.call(f.name, func() (err error) { size, err = f.File.Size(); return err })
	return size, err
}

func (f *failingFile) ReadAt(buf []byte, at int64) (n int, err error) {
	err = f.dir.call(f.name, func() (err error) { n, err = f.File.ReadAt(buf, at); return err })
	return n, err
}

func (f *failingFile) WriteAt(data []byte, at int64) (n int, err error) {
	err = f.dir.call(f.name, func() (err error) { n, err = f.File.WriteAt(data, at); return err })
	return n, err
}

func unlessFlawed(err error) error {
	if errors.Is(err, ErrFlawed) {
		return nil
	}
	return err
}

// openBare has no accounts file.
func (w *world) openBare(dir disk.Dir) (*Store, error) {
	options := small
	options.DeferOpening = true
	return Open(dir, w.genesis, func() (io.ReadCloser, error) { return nil, ErrNoOpening }, options)
}

// live starts a store, and has it write and prune in each way.
func (w *world) live(dir disk.Dir, line []*made) error {
	b, err := w.openBare(dir)
	if err != nil {
		return err
	}
	b.AllowChanges()
	for i, m := range line[1:] {
		if err := b.Add(m.Batch); err != nil {
			return err
		}
		view, err := b.Freeze(m.ref())
		if err != nil {
			return err
		}
		err = errors.Join(unlessFlawed(b.SaveHead(view)), b.Finalize(m.block()), unlessFlawed(saveInOneWay(b, b.StillFinal(), i%4)), b.Prune(m.Header.Seq, nil))
		if err != nil {
			return err
		}
	}
	return nil
}

func TestNoFailedCallOnASnapshotHeadOrIndexCostsTheLedgerOrTheProcess(t *testing.T) {
	slow.NeedsFaultsTag(t)
	w := orderWorld(t, 60, 3)
	b, start, line := w.aged(t, 2)
	line = w.line(w.snapshotChild(t, b, line[2]), 5)
	for _, lasting := range []bool{false, true} {
		for calls, struck := int64(0), true; struck; calls++ {
			memory := start.Clone()
			dir := &failingDir{Dir: memory, lasting: lasting}
			dir.left.Store(calls)
			if err := w.live(dir, line); err != nil {
				t.Fatalf("call %d failed, on %s (lasting: %t): %v", calls, *dir.struck.Load(), lasting, err)
			}
			b := must.Get(w.openBare(memory.Crash(w.rng)))
			must.Pass(t, b.Finalize(line[5].block()))
			w.wantState(t, b.Final, line[5])
			struck = dir.struck.Load() != nil
		}
	}
}

func TestAStartThatFindsNoSoundSnapshotShedsNone(t *testing.T) {
	w := orderWorld(t, 60, 3)
	_, start, line := w.aged(t, 12)
	lost := 0
	for calls, struck := int64(0), true; struck; calls++ {
		memory := start.Clone()
		dir := &failingDir{Dir: memory}
		dir.left.Store(calls)
		b := must.Get(w.openBare(dir))
		if b.Bare() {
			lost++
		}
		limit, err := b.Shed(Room{Free: 1 << 30, Lacking: 1 << 30, Stalled: true})
		must.Pass(t, unlessFlawed(err), b.Prune(limit, nil))
		b = must.Get(w.openBare(memory))
		must.Pass(t, b.Finalize(line[12].block()))
		w.wantState(t, b.Final, line[12])
		struck = dir.struck.Load() != nil
	}
	if lost == 0 {
		t.Error("every start had a ledger")
	}
}

func TestNoFailedCallOnAFetchedSnapshotStopsTheNode(t *testing.T) {
	w := orderWorld(t, 60, 3)
	peer, start, line := w.aged(t, 3)
	start = start.Clone()
	tip := w.snapshotChild(t, peer, line[3])
	for calls, struck := int64(0), true; struck; calls++ {
		memory := start.Clone()
		dir := &failingDir{Dir: memory}
		dir.left.Store(-1)
		b := w.open(t, dir)
		dir.left.Store(calls)
		err := b.Restore(fetch(t, b, peer, tip.block()), Shortfall{})
		if errors.Is(err, ErrFlawed) {
			w.wantState(t, b.Final, line[3])
			err = b.Restore(fetch(t, b, peer, tip.block()), Shortfall{})
		}
		must.Pass(t, err)
		w.wantState(t, w.open(t, memory).Final, tip)
		struck = dir.struck.Load() != nil
	}
}
