package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func TestInvalidBatchesChangeNothing(t *testing.T) {
	w := newWorld(t, 30, 1)
	b := w.open(t, disk.NewMemory())
	good := w.child(w.root)
	for good.Len() < 2 {
		good = w.child(w.root)
	}
	for want, spoil := range map[string]func(*chain.Batch){
		"does not follow":   func(c *chain.Batch) { c.Header.Seq++ },
		"dated before":      func(c *chain.Batch) { c.Header.Time = w.genesis.Time - 1 },
		"expired":           func(c *chain.Batch) { c.Header.Time += 7200_000 },
		"ledger root":       func(c *chain.Batch) { c.Header.LedgerRoot[0]++ },
		"payment 0 claims":  func(c *chain.Batch) { c.Body[chain.PaymentSize] ^= 1; c.Header.BodyHash[0]++ },
		"bytes for":         func(c *chain.Batch) { c.Header.Count++ },
		"over the limit":    func(c *chain.Batch) { c.Body, c.Header.Count = make([]byte, 21*chain.EntrySize), 21 },
		"payment 1 may not": func(c *chain.Batch) { copy(c.Body[chain.EntrySize:], c.Body[:chain.EntrySize]); c.Header.BodyHash[0]++ },
	} {
		bad := &chain.Batch{Header: good.Header, Body: slices.Clone(good.Body)}
		spoil(bad)
		if err := b.Add(bad); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		if w.wantState(t, b.Head, w.root); len(b.Stored()) != 1 {
			t.Fatalf("%s: it was stored", want)
		}
	}
	wantError(t, b.Add(w.child(good).Batch), ErrNotFound)
	must.Pass(t, b.Add(good.Batch), b.MoveTo(good.ref()))
	w.wantState(t, b.Head, good)
	for _, index := range []int{-1, good.Len()} {
		_, _, err := b.Entry(good.ref().ID, index)
		wantError(t, err, ErrNotFound)
	}
}

func TestBuildNeverGoesBackInTime(t *testing.T) {
	w := newWorld(t, 3, 1)
	b := w.open(t, disk.NewMemory())
	for range 2 {
		if batch, err := b.Build(w.root.ref(), 5, nil, 10); err != nil || batch.Header.Time != w.genesis.Time || len(b.Stored()) != 2 {
			t.Fatalf("%+v, %v", batch, err)
		}
	}
}

func TestBuildALargeBatch(t *testing.T) {
	w := newWorld(t, 500, 1)
	w.genesis.MaxBatch = 2 * 2048 * chain.EntrySize / chain.EntrySize
	parent, at := w.genesis.Header().Tip, w.genesis.Time
	candidates := w.root.after.Traffic(w.rng, 2*w.genesis.MaxBatch, at)
	after, body := w.root.after.Next(candidates, at, w.genesis.MaxBatch)
	want := chain.NewBatch(w.genesis.ChainID(), parent, at, body, after.Root())
	if got, err := w.open(t, disk.NewMemory()).Build(parent, at, candidates, len(candidates)); err != nil || got.Header != want.Header {
		t.Fatalf("the batch differs from the model's: %v", err)
	}
}

func TestABlockMayLeaveTheTipWhereItIs(t *testing.T) {
	w, dir := newWorld(t, 3, 1), disk.NewMemory()
	b := w.open(t, dir)
	block := chain.Header{Fork: 1, Height: 1, Tip: w.root.ref(), Carrying: true}
	must.Pass(t, b.Snapshot(), b.Finalize(block), b.Snapshot(), b.Snapshot())
	if b = w.open(t, dir); b.Base() != block || !slices.Equal(b.Snapshots(), []chain.Height{1}) {
		t.Fatalf("base %+v, snapshots %v", b.Base(), b.Snapshots())
	}
}

// countingDir counts the bytes read from its files.
type countingDir struct {
	disk.Dir
	read map[string]int
}

type countingFile struct {
	disk.File
	count func(int)
}

func (d countingDir) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	return countingFile{file, func(n int) { d.read[name] += n }}, err
}

func (f countingFile) ReadAt(buf []byte, offset int64) (int, error) {
	f.count(len(buf))
	return f.File.ReadAt(buf, offset)
}

func TestWhatIsNotRead(t *testing.T) {
	w, dir := newWorld(t, 30, 1), countingDir{disk.NewMemory(), map[string]int{}}
	line := w.line(w.root, 40)
	b := w.open(t, dir)
	addAll(t, b, line)
	clear(dir.read)
	must.Pass(t, b.MoveTo(line[40].ref()), b.Finalize(line[30].block()), b.MoveTo(line[40].ref()))
	if len(dir.read) > 0 {
		t.Fatalf("carrying and finalizing fresh batches read %v", dir.read)
	}
	w.open(t, dir)
	if n := dir.read["batches-000001.log"]; n == 0 || n > 64 {
		t.Fatalf("Open read %d bytes of a sealed segment, not just its header", n)
	}
}

func TestReadsPinASnapshotForAWhile(t *testing.T) {
	w := newWorld(t, 30, 1)
	line := w.line(w.root, 16)
	b := w.snapshotted(t, disk.NewMemory(), line[1], line[2])
	addAll(t, b, line[2:])
	b.options.PinBytes = 9 * minBatchBytes
	for seq := 3; seq <= 16; seq++ {
		_, err := b.Piece(2, 0)
		if pinned := seq <= 11; pinned != (err == nil) || pinned != (b.PruneLimit(0) == 1) {
			t.Fatalf("before snapshot %d: limit %d, %v", seq, b.PruneLimit(0), err)
		}
		must.Pass(t, b.Finalize(line[seq].block()), b.Snapshot(), b.Prune(99, nil))
	}
	if !slices.Equal(b.Snapshots(), []chain.Height{30, 32}) || b.PruneLimit(minBatchBytes) != 14 || b.PruneLimit(1<<30) != 0 {
		t.Fatalf("kept %v, limit %d", b.Snapshots(), b.PruneLimit(minBatchBytes))
	}
	wantBatch(t, b, line[15])
	_, err := b.Batch(line[1].ref().ID)
	wantError(t, err, ErrNotFound)
}

func TestBadPiecesAreRefused(t *testing.T) {
	w := newWorld(t, 70, 1)
	tip, rival := w.child(w.root), w.child(w.root)
	source, b := w.snapshotted(t, disk.NewMemory(), tip), w.open(t, disk.NewMemory())
	other, err := w.snapshotted(t, disk.NewMemory(), rival).Piece(2, 0)
	must.Pass(t, err)
	d := b.NewDownload(tip.block())
	for name, spoil := range map[string]func(*SnapshotPiece){
		"height":      func(p *SnapshotPiece) { p.Height++ },
		"index":       func(p *SnapshotPiece) { p.Index++ },
		"huge index":  func(p *SnapshotPiece) { p.Index = 1 << 63 },
		"total":       func(p *SnapshotPiece) { p.Total++ },
		"huge total":  func(p *SnapshotPiece) { p.Total = 1 << 62 },
		"address":     func(p *SnapshotPiece) { p.Accounts[0]++ },
		"balance":     func(p *SnapshotPiece) { p.Accounts[39]++ },
		"length":      func(p *SnapshotPiece) { p.Accounts = p.Accounts[:48] },
		"path":        func(p *SnapshotPiece) { p.Path = p.Path[1:] },
		"batch":       func(p *SnapshotPiece) { *p = *other },
		"nothing":     func(p *SnapshotPiece) { *p = SnapshotPiece{} },
		"ledger root": func(p *SnapshotPiece) { *p = *other; p.Batch = tip.Header },
	} {
		piece, err := source.Piece(2, 0)
		must.Pass(t, err)
		spoil(piece)
		if err := d.Accept(piece); !errors.Is(err, ErrInvalid) || !slices.Equal(d.Missing(9), []uint64{0}) {
			t.Errorf("wrong %s: %v", name, err)
		}
	}
	if b.Restore(d, Shortfall{}) == nil {
		t.Fatal("restored an unfinished download")
	}
	_, err = source.Piece(2, 99)
	wantError(t, err, ErrNotFound)
}

// lane lets a goroutine other than the test's fail it.
type lane struct{ *testing.T }

func (l lane) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func TestAllThreeCallersAtOnce(t *testing.T) {
	const length = 400
	w := newWorld(t, 40, 3)
	line := w.line(w.root, length)
	orphans := make([][]*made, length)
	for i := range orphans {
		orphans[i] = w.line(line[i], 2)
	}
	b := w.open(t, disk.NewMemory())
	download := fetch(t, b, w.snapshotted(t, disk.NewMemory(), line[length/2]), line[length/2].block())

	var done atomic.Bool
	var wg sync.WaitGroup
	for seed := range uint64(3) {
		wg.Go(func() {
			for rng := rand.New(rand.NewPCG(seed, 0)); !done.Load(); {
				readOnce(lane{t}, w, b, rng)
			}
		})
	}
	anchored := make(chan *made, length)
	wg.Go(func() {
		defer done.Store(true)
		for tip := range anchored {
			must.Pass(lane{t}, b.Finalize(tip.block()), b.Snapshot(), b.Prune(b.PruneLimit(0), nil))
		}
	})
	unlessSettled := func(err error) {
		if !errors.Is(err, ErrSettled) {
			must.Pass(t, err)
		}
	}
	for i := range length {
		if i+1 == length/2 {
			must.Pass(t, b.Restore(download, Shortfall{}))
		}
		must.Pass(t, b.Add(line[i+1].Batch))
		if i%50 < 8 || i%50 == 49 { // short steps, then a long one
			anchored <- line[i+1]
		}
		for _, orphan := range orphans[max(0, i-w.rng.IntN(3))][1:] {
			unlessSettled(b.Add(orphan.Batch))
		}
		unlessSettled(b.MoveTo(line[max(0, i-w.rng.IntN(40))].ref()))
	}
	close(anchored)
	wg.Wait()
	must.Pass(t, b.MoveTo(line[length].ref()))
	w.wantState(t, b.Head, line[length])
	w.wantState(t, b.Final, line[length])
}

func readOnce(t must.Test, w *world, b *Store, rng *rand.Rand) {
	n := rng.IntN(400) - 1
	w.check(t, b.Final, n)
	m := w.check(t, b.Head, n)
	if p, _, err := b.Entry(m.ref().ID, 0); !errors.Is(err, ErrNotFound) && p != m.Payment(0) {
		t.Fatalf("wrong entry: %v", err)
	}
	if proof, err := b.ProveAccount(ledgertest.Address(n)); !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrBusy) {
		must.Pass(t, err)
		w.check(t, func(address chain.Key) (chain.Account, bool, chain.BatchRef) {
			account, err := proof.Verify(address)
			return account, err == nil, proof.Block.Tip
		}, n)
	}
	for _, height := range b.Snapshots() {
		if _, err := b.Piece(uint64(height), 1); !errors.Is(err, ErrNotFound) {
			must.Pass(t, err)
		}
	}
}

// A watchedDir calls onRead before each read of its files.
type watchedDir struct {
	disk.Dir
	onRead func()
}

type watchedFile struct {
	disk.File
	dir *watchedDir
}

func (d *watchedDir) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	return watchedFile{file, d}, err
}

func (f watchedFile) ReadAt(buf []byte, offset int64) (int, error) {
	f.dir.onRead()
	return f.File.ReadAt(buf, offset)
}

func TestReadersStayAtTheLastFinalBlockThroughALongFinalize(t *testing.T) {
	w, dir := newWorld(t, 20, 1), &watchedDir{disk.NewMemory(), func() {}}
	line := w.line(w.root, 4*finalizeRun)
	addAll(t, w.open(t, dir), line)
	// Reopened, the store has no cached changes, and so reads each batch on the way.
	b, reads, tip := w.open(t, dir), 0, line[len(line)-1]
	dir.onRead = func() {
		reads++
		w.wantState(t, b.Final, w.root)
	}
	must.Pass(t, b.Finalize(tip.block()))
	if reads < finalizeRun {
		t.Fatalf("looked only %d times on the way", reads)
	}
	w.wantState(t, b.Final, tip)
}

func TestALongFinalizeLeapsFromTheHead(t *testing.T) {
	for seed := range uint64(20) {
		wallets := 20
		if seed%4 == 3 {
			wallets = 4 * finalizeRun * maxBatch // more than the payments, as in a real reset
		}
		w, dir := newWorld(t, wallets, seed), &watchedDir{disk.NewMemory(), func() {}}
		line, target := w.line(w.root, 4*finalizeRun), 4*finalizeRun-int(seed%5)
		addAll(t, w.open(t, dir), line[:target-2])
		// Reopened, the store has changes cached only for the batches added from here on.
		b := w.open(t, dir)
		addAll(t, b, line[target-3:])
		must.Pass(t, b.MoveTo(line[len(line)-1].ref()))
		dir.onRead = func() { t.Fatal("read a batch on the way") }
		must.Pass(t, b.Finalize(line[target].block()))
		w.wantState(t, b.Final, line[target])
		dir.onRead = func() {}
		must.Pass(t, b.Snapshot()) // this checks the root
	}
}
