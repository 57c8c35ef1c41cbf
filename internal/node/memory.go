package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	// Between collections the heap may grow by a second of allocation, within these bounds, unless leastGCPercent gives more.
	// With less, a busy node gives pages back and faults them in again with every batch (journal/cpu-per-payment.md).
	leastGarbageRoom = 64 << 20
	mostGarbageRoom  = 256 << 20
	leastGCPercent   = 15
	mostGCPercent    = 400
	// largestGarbageRoom overrides leastGCPercent, which would give a ledger of 200 million accounts 2 GB.
	largestGarbageRoom = 640 << 20
	// One part in systemShare of the memory is left to the kernel and the program's code.
	systemShare = 32
)

// paceCollector gives garbage a room that follows the load. Go's default would let the heap
// double, though most of it is the ledger, which has no pointers and so costs a
// collection nothing. A low fixed percentage would make a small heap collect constantly.
func paceCollector(ctx context.Context, loaded <-chan struct{}) {
	if os.Getenv("GOGC") != "" {
		return
	}
	// Near the end of the memory, garbage gives up its room and free pages go back at once.
	if memory := int64(intake.MemoryLimit()); memory > 0 && os.Getenv("GOMEMLIMIT") == "" {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(memory - memory/systemShare))
	}
	percent := leastGCPercent
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	select {
	case <-loaded:
	case <-ctx.Done():
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	var perSecond uint64
	for ctx.Err() == nil {
		before := heap[1].Value.Uint64()
		metrics.Read(heap)
		perSecond = (7*perSecond + heap[1].Value.Uint64() - before) / 8
		// Setting it stops the world, so small changes are left alone.
		if want := gcPercent(heap[0].Value.Uint64(), heap[2].Value.Uint64(), perSecond); 5*want < 4*percent || 4*want > 5*percent {
			percent = want
			debug.SetGCPercent(percent)
		}
		_ = wait.For(ctx, time.Second)
	}
}

// gcPercent adds the bytes that have pointers to the upper bound, since a collection costs by those. A busy pool has many.
func gcPercent(liveBytes, scannedBytes, allocatedPerSecond uint64) int {
	room := min(max(allocatedPerSecond, leastGarbageRoom), mostGarbageRoom+scannedBytes)
	live := max(liveBytes, 1)
	least := min(leastGCPercent, max(100*largestGarbageRoom/live, 1))
	return int(min(max(100*room/live, least), mostGCPercent))
}
