package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

const (
	// garbageRoom is how far the heap may grow between collections, unless leastGCPercent gives more.
	garbageRoom    = 64 << 20
	leastGCPercent = 15
	mostGCPercent  = 400
)

// paceCollector gives garbage a fixed room. Go's default would let the heap
// double, though most of it is the ledger, which has no pointers and so costs a
// collection nothing. A low fixed percentage would make a small heap collect constantly.
func paceCollector(ctx context.Context, loaded <-chan struct{}) {
	if os.Getenv("GOGC") != "" {
		return
	}
	percent := leastGCPercent
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	select {
	case <-loaded:
	case <-ctx.Done():
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ctx.Err() == nil {
		metrics.Read(live)
		// Setting it stops the world, so small changes are left alone.
		if want := gcPercent(live[0].Value.Uint64()); 5*want < 4*percent || 4*want > 5*percent {
			percent = want
			debug.SetGCPercent(percent)
		}
		_ = wait.For(ctx, time.Second)
	}
}

func gcPercent(liveBytes uint64) int {
	return int(min(max(100*garbageRoom/max(liveBytes, 1), leastGCPercent), mostGCPercent))
}
