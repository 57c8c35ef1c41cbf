package node

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
)

// smallBlockFiles makes pruning delete blocks at once, so that a start can't find them again.
type smallBlockFiles struct{ alone }

func (smallBlockFiles) Wrap(cfg *replica.Config) { cfg.SegmentBytes = 1024 }

func TestAnArchiveFillsFromPeersWhatItsNodeLacks(t *testing.T) {
	slow.NeedsFaultsTag(t)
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

func TestAnEmptyArchiveFillsFromPeersWhatLiesBeforeTheSummary(t *testing.T) {
	slow.NeedsFaultsTag(t)
	const follower = 1
	for _, retain := range []tomlfile.Size{0, 2 << 30} {
		c := newCluster(t, 1, 1)
		c.homes[0].Config.Storage.SnapshotEvery = 4
		c.homes[follower].Config.Archive.Keep, c.homes[follower].Config.Storage.Retain = true, retain
		c.startEmptyAnchor(anchor.Period{Batches: 4})
		c.start(0)
		await(c, 0, "/v1/status", voting)
		receipt := c.pay(0, 0)
		await(c, 0, receipt, final)
		var paidBy api.Status
		await(c, 0, "/v1/status", func(s api.Status) bool { paidBy = s; return true })
		for nonce := uint64(1); nonce < 6; nonce++ {
			await(c, 0, c.pay(0, nonce), final)
		}
		await(c, 0, "/v1/status", func(s api.Status) bool { return s.FinalHeight > paidBy.Height+3*anchor.MaxProof })
		await(c, 0, c.pay(0, 6), final)

		c.start(follower)
		await(c, follower, "/v1/overview", func(o httpapi.Overview) bool { return o.Archive.Payments == 7 && o.Archive.Missing == 0 })
		await(c, follower, receipt, final)
	}
}

func TestAnArchiveFillsFromALinkedArchiveWhatEveryNodeHasPruned(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for name, first := range map[string]int{"on a validator": 0, "on a follower": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, second := newCluster(t, 1, 1), 1-first
			c.homes[first].Config.Archive.Keep = true
			c.startAnchor()
			var stops []func()
			for _, h := range c.homes {
				h.Config.Storage.Retain, h.Config.Storage.SnapshotEvery = 0, 4
				stops = append(stops, c.background(func(ctx context.Context) error { return RunIn(ctx, h, smallBlockFiles{}) }))
			}
			await(c, 1, "/v1/status", ready)
			await(c, 0, "/v1/status", ready)
			receipt := c.pay(0, 0)
			await(c, 0, receipt, final)
			var paidBy api.Status
			await(c, 0, "/v1/status", func(s api.Status) bool { paidBy = s; return true })
			await(c, second, "/v1/overview", func(o httpapi.Overview) bool { return o.FirstHeight > paidBy.Height+50 })
			stops[second]()

			c.homes[second].Config.Archive.Keep = true
			c.start(second)
			await(c, second, "/v1/overview", func(o httpapi.Overview) bool { return o.Archive.Payments == 1 && o.Archive.Missing == 0 })
			await(c, second, receipt, final)
		})
	}
}

func TestAnArchiveMissesNothingInAnOutageLongerThanItsPeersRetain(t *testing.T) {
	slow.NeedsFaultsTag(t)
	const follower = 1
	c := newCluster(t, 1, 1)
	c.homes[0].Config.Storage.Retain, c.homes[0].Config.Storage.SnapshotEvery = 0, 64
	c.homes[follower].Config.Archive.Keep = true
	c.startAnchor()
	c.background(func(ctx context.Context) error { return RunIn(ctx, c.homes[0], smallBlockFiles{}) })
	stop := c.background(func(ctx context.Context) error { return RunIn(ctx, c.homes[follower], smallBlockFiles{}) })
	marks := filepath.Join((&node{home: c.homes[0]}).dataPath("chain"), "archives")
	await(c, follower, "/v1/overview", func(httpapi.Overview) bool { saved, _ := os.ReadFile(marks); return len(saved) > 0 })
	stop()

	receipt := c.pay(0, 0)
	var paid chain.Receipt
	await(c, 0, receipt, func(r chain.Receipt) bool { paid = r; return final(r) })
	await(c, 0, "/v1/status", func(s api.Status) bool { return s.FinalHeight > paid.Height+400 })
	c.start(follower)
	await(c, follower, "/v1/overview", func(o httpapi.Overview) bool { return o.Archive.Payments == 1 })
}
