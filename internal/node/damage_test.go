package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica"
)

func (c *cluster) storePath(i int) string { return (&node{home: c.homes[i]}).dataPath(storeDir) }

// spoil damages a node's first sound payment, and returns the path of its file.
func (c *cluster) spoil(i int) string {
	path := filepath.Join(c.storePath(i), "batches-000001.log")
	file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	must.Get(file.WriteAt(make([]byte, 8), int64(bytes.Index(must.Get(os.ReadFile(path)), c.plan.Genesis.FeeAccount[:]))))
	return path
}

// buildAside gives a stopped node some empty batches of no block, each in a file of its own.
func (c *cluster) buildAside(i int) {
	h := c.homes[i]
	opening := func() (io.ReadCloser, error) { return h.OpenAccounts() }
	books := must.Get(store.Open(must.Get(disk.OS(c.storePath(i))), h.Genesis, opening, store.Options{SegmentBytes: 1}))
	for tip := books.Base().Tip; tip.Seq < 3; {
		tip = must.Get(books.Build(tip, 0, nil, 0)).Header.Ref()
	}
	must.Do(books.Close())
}

// A storeHost passes on the store of each start.
type storeHost struct {
	alone
	stores chan *store.Store
}

func (h *storeHost) Wrap(cfg *replica.Config) { h.stores <- cfg.Store }

func TestADamagedBatchIsMendedFromAPeer(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.startAnchor()
	c.start(0)
	c.start(1)
	await(c, 0, "/v1/status", voting)
	await(c, 1, "/v1/status", ready)
	receipt := c.pay(0, 0)
	await(c, 1, receipt, final)
	path := c.spoil(0)
	await(c, 0, receipt, func(r chain.Receipt) bool {
		return final(r) && bytes.Contains(must.Get(os.ReadFile(path)), c.plan.Genesis.FeeAccount[:])
	})
	await(c, 0, c.pay(0, 1), final)
}

func TestAMendHasTheOtherBatchesChecked(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.startAnchor()
	c.start(0)
	c.start(1)
	await(c, 0, "/v1/status", voting)
	await(c, 1, "/v1/status", ready)
	first := c.pay(0, 0)
	await(c, 1, first, final)
	await(c, 1, c.pay(0, 1), final)
	c.spoil(0)
	path := c.spoil(0)
	await(c, 0, first, func(chain.Receipt) bool {
		return bytes.Count(must.Get(os.ReadFile(path)), c.plan.Genesis.FeeAccount[:]) == 2
	})
}

func TestADamagedBatchIsMendedFromTheNodesOwnArchive(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.homes[0].Config.Archive.Keep = true
	c.startAnchor()
	c.start(0)
	await(c, 0, "/v1/status", voting)
	receipt := c.pay(0, 0)
	await(c, 0, "/v1/overview", func(o httpapi.Overview) bool { return o.Archive.Payments == 1 })
	path := c.spoil(0)
	await(c, 0, receipt, func(chain.Receipt) bool {
		return bytes.Contains(must.Get(os.ReadFile(path)), c.plan.Genesis.FeeAccount[:])
	})
}

func TestANodeStartsOnADamagedBatchAndGetsItFromAPeer(t *testing.T) {
	for name, sealed := range map[string]bool{"the start meets it": false, "an execution meets it": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 1)
			c.startAnchor()
			stop := c.start(0)
			c.start(1)
			await(c, 0, "/v1/status", voting)
			receipt := c.pay(0, 0)
			await(c, 0, receipt, final)
			await(c, 1, receipt, final)
			if stop(); sealed {
				c.buildAside(0)
			}
			c.spoil(0)
			c.start(0)
			await(c, 0, receipt, final)
			await(c, 0, "/v1/status", voting)
			await(c, 0, c.pay(0, 1), final)
		})
	}
}

func TestANodeStopsClaimingAnUnanchoredBatchThatStaysDamaged(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	c, host := newCluster(t, 1, 0), &storeHost{stores: make(chan *store.Store, 2)}
	c.buildAside(0)
	path := filepath.Join(c.storePath(0), "batches-000001.log")
	data := must.Get(os.ReadFile(path))
	data[len(data)-1] ^= 1
	must.Do(os.WriteFile(path, data, 0o600))

	// With no anchor nothing commits, so nobody asks for the batch.
	ended := make(chan error, 1)
	c.background(func(ctx context.Context) error { ended <- RunIn(ctx, c.homes[0], host); return nil })
	first := <-host.stores
	select {
	case err := <-ended:
		t.Fatal(err)
	case second := <-host.stores:
		if had, has := len(first.Stored()), len(second.Stored()); has != had-1 || errors.Join(second.Repairs()...) == nil {
			t.Errorf("it has %d of %d batches, and reports %v", has, had, second.Repairs())
		}
	}
}

func TestALoneNodeKeepsItsLedgerThoughAFinalBatchStaysDamaged(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	c, host := newCluster(t, 1, 0), &storeHost{stores: make(chan *store.Store, 2)}
	c.startAnchor()
	stop := c.background(func(ctx context.Context) error { return RunIn(ctx, c.homes[0], host) })
	await(c, 0, "/v1/status", voting)
	receipt := c.pay(0, 0)
	await(c, 0, receipt, final)
	books := <-host.stores
	c.spoil(0)
	if status, body := c.call(0, http.MethodGet, receipt, nil); status != http.StatusInternalServerError {
		t.Errorf("the damaged receipt got %d %s", status, body)
	}
	givesUp := time.Now().Add(mendWithin + time.Second)
	await(c, 0, "/v1/status", func(api.Status) bool { return time.Now().After(givesUp) })
	if await(c, 0, c.pay(0, 1), final); len(host.stores) > 0 {
		t.Error("it started afresh")
	}
	await(c, 0, "/v1/status", func(api.Status) bool { return len(books.Snapshots()) > 0 })
	stop()
	c.start(0)
	await(c, 0, "/v1/status", voting)
	await(c, 0, c.pay(0, 2), final)
}

func TestANodeRebuildsAnIndexWithADamagedPage(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.startAnchor()
	stop := c.start(0)
	await(c, 0, "/v1/status", voting)
	receipt := c.pay(0, 0)
	await(c, 0, receipt, final)
	stop()
	path := filepath.Join((&node{home: c.homes[0]}).dataPath(indexDir), "run-0000000000")
	data := must.Get(os.ReadFile(path))
	clear(data[4+binary.BigEndian.Uint32(data):]) // all but its head, which a start checks
	must.Do(os.WriteFile(path, data, 0o600))
	c.start(0)
	await(c, 0, receipt, final)
}
