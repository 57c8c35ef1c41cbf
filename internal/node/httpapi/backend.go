package httpapi

import (
	"cmp"
	"context"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
)

// A backend is what the API's parts have in common: the node's stores, and the places where calls work and wait.
type backend struct {
	Config
	chainID chain.Hash
	// stopping ends waits and streams.
	stopping <-chan struct{}
	past     archive.Joined
	// summary is the history's, unless the node is still loading.
	summary func() history.Chain

	*lanes
	waiters, uploads *intake.Quota
	room             room
	vitals           vitals
}

func newBackend(ctx context.Context, cfg Config, limits Limits) *backend {
	cfg.Contact = cmp.Or(cfg.Contact, NewContact())
	if cfg.Now == nil {
		cfg.Now = func() chain.Time { return chain.TimeOf(time.Now()) }
	}
	b := &backend{
		Config: cfg, chainID: cfg.Genesis.ChainID(), stopping: ctx.Done(), past: archive.Joined{Recent: cfg.History},
		lanes:   newLanes(cfg.Limits),
		waiters: intake.NewQuota(int64(limits.Waiters), "calls that wait"),
		uploads: intake.NewQuota(limits.UploadBytes, "bytes of posted payments"),
	}
	if cfg.Keeper != nil {
		b.past.Past = cfg.Keeper.Archive
	}
	if b.summary = b.past.Chain; cfg.History == nil {
		b.summary = func() history.Chain { return history.Chain{} }
	}
	return b
}
