package store

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// A gatedDir tells of the first file that is begun under a prefix, and holds it until resume is closed.
type gatedDir struct {
	disk.Dir
	prefix        string
	begun, resume chan struct{}
}

func (d *gatedDir) Open(name string) (disk.File, error) {
	if strings.HasPrefix(name, d.prefix) && strings.HasSuffix(name, disk.TempSuffix) {
		close(d.begun)
		<-d.resume
	}
	return d.Dir.Open(name)
}

func TestBothStatesMoveOnWhileOneIsSaved(t *testing.T) {
	for _, prefix := range []string{"snapshot-", "head-"} {
		w, memory := changingWorld(t, 300, 5), disk.NewMemory()
		dir := &gatedDir{memory, prefix, make(chan struct{}), make(chan struct{})}
		b, line := w.open(t, dir), w.line(w.root, 24)
		advance := func(from, to int) {
			for _, m := range line[from : to+1] {
				must.Pass(t, b.Add(m.Batch), b.MoveTo(m.ref()), b.Finalize(m.parent.block()))
			}
		}
		advance(1, 4)
		still, view, base := b.StillFinal(), must.Get(b.Freeze(line[4].ref())), line[3]
		save := func() error { return b.SaveSnapshot(still, ForPeers, noAmpleRoom) }
		if prefix == "head-" {
			save, base = func() error { return b.SaveHead(view) }, line[4]
		}
		var saver sync.WaitGroup
		var err error
		saver.Go(func() { err = save() })
		<-dir.begun
		advance(5, 14)
		close(dir.resume)
		advance(15, 24)
		saver.Wait()
		must.Pass(t, err)
		w.wantState(t, b.Final, line[23])
		w.wantState(t, w.open(t, memory.Crash(w.rng)).Head, base)
	}
}

func TestAStateThatMissesItsRootIsNotSaved(t *testing.T) {
	w, dir := newWorld(t, 50, 6), disk.NewMemory()
	line := w.line(w.root, 6)
	b := w.snapshotted(t, dir, line[1])
	stale := b.StillFinal()
	addAll(t, b, line)
	must.Pass(t, b.Finalize(line[6].block()))
	wrong := b.StillFinal()
	wrong.state = stale.state
	if err := b.SaveSnapshot(wrong, ForPeers, noAmpleRoom); err == nil || !strings.Contains(err.Error(), "but the batch says") {
		t.Errorf("got %v", err)
	}
	if kept := w.open(t, dir.Crash(w.rng)).Snapshots(); !slices.Equal(kept, []chain.Height{line[1].block().Height}) {
		t.Errorf("the disk has snapshots at %v", kept)
	}
}
