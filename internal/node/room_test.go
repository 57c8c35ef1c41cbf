package node

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica"
)

func TestANodeThatStartsOnAFullDiskShedsAndThenWaitsForRoom(t *testing.T) {
	c := historytest.New(2, chain.TimeOf(time.Now()))
	for nonce := range uint64(2) {
		c.Commit(c.Pay(0, 1, 1, nonce))
		c.Finalize(c.Head().Height)
		must.Do(c.Store.Snapshot())
	}
	n := &node{store: c.Store, log: slog.New(slog.DiscardHandler), contact: httpapi.NewContact()}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		must.Do(n.makeRoom(t.Context(), func() (replica.Disk, error) {
			if warned := n.contact.StartWarnings(); time.Since(began) > time.Second && (len(warned) != 1 || warned[0].Code != "disk_low") {
				t.Fatalf("while it waits it warns %v", warned)
			}
			if time.Since(began) < time.Minute {
				return replica.Disk{Size: 8 << 30}, nil
			}
			return replica.Disk{Free: 1 << 30, Size: 8 << 30}, nil
		}, func() (map[chain.Hash]bool, error) { return map[chain.Hash]bool{}, nil }))
		if kept := c.Store.Snapshots(); len(kept) != 1 || kept[0] != 2 || time.Since(began) != time.Minute {
			t.Errorf("after %s it has the snapshots %v", time.Since(began), kept)
		}
		if warned := n.contact.StartWarnings(); len(warned) > 0 {
			t.Errorf("with room it warns %v", warned)
		}
	})
}

func TestAStartOnAFullDiskKeepsDiscardedBatchesUntilTheirPaymentsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := historytest.New(2, chain.TimeOf(time.Now()))
		c.Commit()
		c.Finalize(1)
		owed := c.Commit(c.Pay(0, 1, 1, 0)).Header
		c.Reset()
		c.Commit()
		spared := func() map[chain.Hash]bool {
			return must.Get(history.MayBeOwed(c.Dir, c.ChainID, c.Store, chain.TimeOf(time.Now())))
		}
		if !spared()[owed.ID()] {
			t.Errorf("it spares %v, and batch %s is owed", spared(), owed.ID())
		}
		if time.Sleep(chain.MaxExpiry + time.Second); len(spared()) > 0 {
			t.Errorf("after all has expired it spares %v", spared())
		}
	})
}

func TestASmallDiskThatIsFullOfFinalBatchesIsPrunedWithNoFurtherBatch(t *testing.T) {
	h, small := newCluster(t, 1, 0).homes[0], replica.Disk{Size: 256 << 10}
	opening := func() (io.ReadCloser, error) { return h.OpenAccounts() }
	books := must.Get(store.Open(disk.NewMemory(), h.Genesis, opening, store.Options{SegmentBytes: small.FileBytes()}))
	const batches = 1000
	tip := books.Base().Tip
	for range batches {
		tip = must.Get(books.Build(tip, 0, nil, 0)).Header.Ref()
	}
	must.Pass(t, books.Finalize(chain.Header{Height: 1, Tip: tip}))
	must.Pass(t, books.Prune(must.Get(books.Shed(store.Room{Free: 1 << 30, Lacking: 1 << 30})), nil))
	if left := len(books.Stored()); left > batches/8 {
		t.Errorf("%d of %d batches are left", left, batches)
	}
}

func TestAStartOnAFullDiskKeepsTheEmptyOrphansAfterAnOwedOne(t *testing.T) {
	h, room := newCluster(t, 1, 0).homes[0], replica.Disk{Size: 8 << 30}
	opening := func() (io.ReadCloser, error) { return h.OpenAccounts() }
	books := must.Get(store.Open(disk.NewMemory(), h.Genesis, opening, store.Options{SegmentBytes: 4096}))
	run := func(length int, at chain.Time) []chain.BatchRef {
		refs := []chain.BatchRef{books.Base().Tip}
		for i := range length {
			refs = append(refs, must.Get(books.Build(refs[i], h.Genesis.Time+at, nil, 0)).Header.Ref())
		}
		return refs[1:]
	}
	orphans, anchored := run(100, 1), run(200, 2)
	must.Pass(t, books.Finalize(chain.Header{Height: 1, Tip: anchored[199]}), books.Snapshot())
	n, next := &node{contact: httpapi.NewContact(), store: books, log: slog.New(slog.DiscardHandler)}, room
	must.Do(n.makeRoom(t.Context(), func() (replica.Disk, error) {
		room, next.Free = next, room.Size
		return room, nil
	}, func() (map[chain.Hash]bool, error) { return map[chain.Hash]bool{orphans[0].ID: true}, nil }))
	for _, orphan := range orphans {
		if !books.HasBody(orphan.ID) {
			t.Fatalf("orphan %d is gone", orphan.Seq)
		}
	}
	if books.HasBody(anchored[100].ID) {
		t.Error("it made no room")
	}
}

// A fillingDisk is the host of a node whose logs find no room for one write, once full is set.
type fillingDisk struct {
	alone
	full    atomic.Bool
	refused chan struct{}
}

func (d *fillingDisk) Wrap(cfg *replica.Config) { cfg.Data = fillingDir{cfg.Data, d} }

type fillingDir struct {
	disk.Dir
	*fillingDisk
}

type fillingFile struct {
	disk.File
	*fillingDisk
}

func (d fillingDir) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	return fillingFile{file, d.fillingDisk}, err
}

func (f fillingFile) WriteAt(data []byte, at int64) (int, error) {
	if f.full.CompareAndSwap(true, false) {
		close(f.refused)
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, at)
}

func TestANodeWhoseRoomIsTakenGoesOnOnceThereIsRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	t.Parallel()
	c, room := newCluster(t, 1, 0), &fillingDisk{refused: make(chan struct{})}
	c.startAnchor()
	c.background(func(ctx context.Context) error { return RunIn(ctx, c.homes[0], room) })
	await(c, 0, "/v1/status", voting)
	receipt := c.pay(0, 0)
	await(c, 0, receipt, final)
	var before api.Status
	await(c, 0, "/v1/status", func(s api.Status) bool { before = s; return true })
	room.full.Store(true)
	<-room.refused
	await(c, 0, "/v1/status", func(s api.Status) bool { return voting(s) && s.Height > before.Height+10 })
	await(c, 0, receipt, final)
	await(c, 0, c.pay(0, 1), final)
}
