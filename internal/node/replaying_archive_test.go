//go:build faults

package node

import (
	"path/filepath"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/payments/archive"
)

// The validator has no snapshot, so the newcomer must replay more blocks than an outline holds before its log begins.
func TestANewArchiveGrowsThoughItsNodeReplaysFromBeforeTheSummary(t *testing.T) {
	t.Parallel()
	const follower, top = 1, archive.MaxOutline + 2*anchor.MaxProof
	c := newCluster(t, 1, 1)
	for _, h := range c.homes {
		h.Config.Storage.SnapshotEvery = 4096
	}
	c.homes[follower].Config.Archive.Keep = true
	c.startEmptyAnchor(anchor.Period{Batches: 4})
	c.start(0)
	await(c, 0, "/v1/status", voting)
	receipt := c.pay(0, 0)
	for height := chain.Height(0); height < top; height += 50 {
		await(c, 0, "/v1/status", func(s api.Status) bool { return s.FinalHeight > height })
	}

	c.start(follower)
	await(c, follower, "/v1/overview", func(o httpapi.Overview) bool {
		return o.Archive.Through > top && o.Archive.Payments == 1 && o.Archive.Missing == 0
	})
	await(c, follower, receipt, final)
	if fetched, _ := filepath.Glob(filepath.Join(c.homes[follower].Path(home.DataDir), storeDir, "snapshot-*")); len(fetched) > 0 {
		t.Errorf("it did not replay, but took %v", fetched)
	}
}
