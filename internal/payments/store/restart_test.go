package store

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// A carry is anchored, and the node crashes before its next snapshot.
func TestASavedHeadStaysUntilASnapshotHasPassedIt(t *testing.T) {
	w, dir := orderWorld(t, 50, 4), disk.NewMemory()
	line, b := w.line(w.root, 8), w.open(t, dir)
	addAll(t, b, line)
	must.Pass(t, b.SaveHead(must.Get(b.Freeze(line[7].ref()))), b.MoveTo(line[8].ref()), b.Finalize(line[8].block()))
	w.wantState(t, w.open(t, dir.Crash(w.rng)).Head, line[7])

	must.Pass(t, b.Snapshot())
	if slices.Contains(must.Get(dir.List()), headName(7).String()) {
		t.Error("the saved head outlives its use")
	}
	w.wantState(t, w.open(t, dir.Crash(w.rng)).Head, line[8])
}

// restartedAt returns a store that has started from a head which was saved partway along a line, and the share of that line's bytes that it has read since.
func (w *world) restartedAt(t *testing.T, line []*made, saved int) (*Store, func() float64) {
	t.Helper()
	dir := disk.NewMemory()
	b := w.snapshotted(t, dir, line[1])
	addAll(t, b, line[1:])
	must.Pass(t, b.SaveHead(must.Get(b.Freeze(line[saved].ref()))))
	counting := countingDir{dir.Crash(w.rng), map[string]int{}}
	b = w.open(t, counting)
	clear(counting.read)
	return b, func() (share float64) {
		for _, bytes := range counting.read {
			share += float64(bytes) / float64(b.batches.bytesThrough(line[len(line)-1].ref()))
		}
		return share
	}
}

func TestAfterAStartTheFinalStateExecutesOnlyWhatTheSavedHeadLacks(t *testing.T) {
	const depth, saved = 200, 190
	for seed := range uint64(6) {
		w := worldFor(seed, 3)(t, 50, seed)
		w.changes = seed%2 == 0
		line := w.line(w.root, depth)
		b, read := w.restartedAt(t, line, saved)
		must.Pass(t, b.Finalize(line[depth].block()))
		if read() == 0 || read() > 0.2 {
			t.Errorf("seed %d: it read %.2f of the batches", seed, read())
		}
		w.wantState(t, b.Final, line[depth])
		must.Pass(t, b.MoveTo(line[depth].ref()), b.Snapshot())
		w.wantState(t, b.Head, line[depth])
	}
}

// The head was saved just after the anchored block, and the next proof lands while the final state is on its way.
func TestTheFinalStateGoesOnToALaterBlockThatItCanCopy(t *testing.T) {
	const depth, anchored = 200, 190
	for seed := range uint64(6) {
		w := worldFor(seed, 3)(t, 50, seed)
		line := w.line(w.root, depth)
		b, read := w.restartedAt(t, line, depth)
		newest := []chain.Header{line[anchored].block(), line[depth].block()}
		reached := must.Get(b.FinalizeAtLeast(newest[0], func() chain.Header {
			defer func() { newest = newest[len(newest)-1:] }()
			return newest[0]
		}))
		if reached != line[depth].block() || read() > 0.2 {
			t.Errorf("seed %d: it reached block %d, and read %.2f of the batches", seed, reached.Height, read())
		}
		w.wantState(t, b.Final, line[depth])
		must.Pass(t, b.Snapshot())
	}
}

func TestTheFinalStateCopiesNoHeadThatAResetHasLeftAside(t *testing.T) {
	w := orderWorld(t, 50, 5)
	line := w.line(w.root, 40)
	other := w.line(line[20], 30)
	b, _ := w.restartedAt(t, line, 40)
	addAll(t, b, other)
	must.Pass(t, b.MoveTo(line[40].ref()), b.Finalize(other[30].block()), b.Snapshot())
	w.wantState(t, b.Final, other[30])
}

type watchedReader struct {
	io.ReadCloser
	reading func()
}

func (f watchedReader) Read(p []byte) (int, error) {
	f.reading()
	return f.ReadCloser.Read(p)
}

func TestLongJobsShowHeadwayButNotWhileTheyWaitForTheDisk(t *testing.T) {
	w := newWorld(t, 50, 4)
	var b *Store
	b = must.Get(Open(disk.NewMemory(), w.genesis, func() (io.ReadCloser, error) {
		return watchedReader{must.Get(w.opening()), func() {
			if first, second := b.Laboured(), b.Laboured(); !first || second {
				t.Errorf("in a read of the opening balances, two looks gave %t and %t", first, second)
			}
		}}, nil
	}, Options{DeferOpening: true}))
	must.Pass(t, b.LoadOpening())

	line := w.line(w.root, 8)
	b, _ = w.restartedAt(t, line, 4)
	b.Laboured()
	if must.Pass(t, b.MoveTo(line[8].ref())); !b.Laboured() || b.Laboured() {
		t.Error("executing stored batches shows no headway, or shows it for good")
	}
}

func TestTheFinalStateExecutesNothingThatTheHeadIsAboutTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, dir := orderWorld(t, 50, 4), disk.NewMemory()
		line := w.line(w.root, 40)
		addAll(t, w.open(t, dir), line)
		var reads atomic.Int32
		watched, resume := &watchedDir{dir, func() {}}, make(chan struct{})
		b := w.open(t, watched)
		must.Pass(t, b.MoveTo(w.root.ref()))
		watched.onRead = func() {
			if reads.Add(1) == 1 {
				<-resume
			}
		}
		var lanes sync.WaitGroup
		var moved, finalized error
		lanes.Go(func() { moved = b.MoveTo(line[40].ref()) })
		synctest.Wait()
		lanes.Go(func() { finalized = b.Finalize(line[30].block()) })
		if synctest.Wait(); reads.Load() != 1 {
			t.Errorf("while the head read its first batch, the final state made %d reads", reads.Load()-1)
		}
		close(resume)
		lanes.Wait()
		must.Pass(t, moved, finalized)
		w.wantState(t, b.Head, line[40])
		w.wantState(t, b.Final, line[30])
	})
}
