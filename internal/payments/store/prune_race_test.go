package store

import (
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// A syncedDir calls synced after each sync of the batch log, which is where another lane can come between.
type syncedDir struct {
	disk.Dir
	synced func()
}

type syncedFile struct {
	disk.File
	dir *syncedDir
}

func (d *syncedDir) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return syncedFile{file, d}, nil
}

func (f syncedFile) Sync() error {
	defer f.dir.synced()
	return f.File.Sync()
}

// After a jump to a snapshot, all that the last file is known to hold may go. A run that fills it is not yet known.
func TestPruningSparesAFileThatARunHasJustFilled(t *testing.T) {
	w, dir := newWorld(t, 40, 1), &syncedDir{Dir: disk.NewMemory(), synced: func() {}}
	line := w.line(w.root, 30)
	b := w.open(t, dir)
	addAll(t, b, line[:2])
	must.Pass(t, b.Restore(fetch(t, b, w.snapshotted(t, disk.NewMemory(), line[20]), line[20].block()), Shortfall{}))
	var run []*chain.Batch
	for _, m := range line[21:] {
		run = append(run, m.Batch)
	}
	dir.synced = func() { must.Do(b.Prune(20, nil)) }
	must.Get(b.AddRun(run))
	dir.synced = func() {}
	must.Pass(t, b.Prune(20, nil), b.Close())
	b = w.open(t, dir)
	for _, m := range line[21:] {
		wantBatch(t, b, m)
	}
}
