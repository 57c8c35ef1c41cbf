package node

import (
	"context"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
)

// smallBlockFiles makes pruning delete blocks at once, so that a start can't find them again.
type smallBlockFiles struct{ alone }

func (smallBlockFiles) Wrap(cfg *replica.Config) { cfg.SegmentBytes = 1024 }

func TestAnArchiveFillsFromPeersWhatItsNodeLacks(t *testing.T) {
	const follower = 1
	c := newCluster(t, 1, 1)
	config := &c.homes[follower].Config
	config.Storage.Retain, config.Storage.SnapshotEvery = 0, 4
	c.startAnchor()
	c.start(0)
	stop := c.background(func(ctx context.Context) error { return RunIn(ctx, c.homes[follower], smallBlockFiles{}) })
	await(c, follower, "/v1/status", ready)
	receipt := c.pay(0, 0)
	await(c, 0, receipt, final)
	var paidBy api.Status
	await(c, 0, "/v1/status", func(s api.Status) bool { paidBy = s; return true })
	await(c, follower, "/v1/overview", func(o httpapi.Overview) bool { return o.FirstHeight > paidBy.Height+50 })
	stop()

	config.Archive.Keep = true
	c.start(follower)
	await(c, follower, "/v1/overview", func(o httpapi.Overview) bool { return o.Archive.Payments == 1 && o.Archive.Missing == 0 })
	await(c, follower, receipt, final)
}
