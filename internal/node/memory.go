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
	// Between collections the heap may grow by a second of allocation, within these bounds, unless leastGCPercent gives more.
	// With less, a busy node gives pages back and faults them in again with every batch (journal/cpu-per-payment.md).
	leastGarbageRoom = 64 << 20
	mostGarbageRoom  = 256 << 20
	leastGCPercent   = 15
	mostGCPercent    = 400
	// largestGarbageRoom overrides leastGCPercent, which would give a ledger of 200 million accounts 2 GB.
	largestGarbageRoom = 640 << 20
	// One part in spareShare of the memory is left free, unless that would leave garbage less than tightGarbageRoom.
	// One in systemShare is always left to the kernel and the program's code.
	spareShare, systemShare = 8, 32
	tightGarbageRoom        = 256 << 20
	// limitEvery is short, since a heap that outgrows its limit is collected without a pause.
	limitEvery = 100 * time.Millisecond
)

// paceCollector gives garbage a room that follows the load. Go's default would let the heap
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

// limitHeap has garbage give up its room near the end of the memory, and free pages go back at once.
// By itself Go keeps a tenth more than the heap needs, which beside a large ledger is over a gigabyte.
func limitHeap(ctx context.Context, memory uint64) {
	if memory == 0 || os.Getenv("GOMEMLIMIT") != "" || os.Getenv("GOGC") != "" {
		return
	}
	limit := memoryLimit(memory, 0)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(limit)))
	used := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	for pause := limitEvery; wait.For(ctx, pause) == nil; {
		metrics.Read(used)
		needed := used[0].Value.Uint64() + used[1].Value.Uint64()
		for _, counted := range used[2:] {
			needed -= counted.Value.Uint64()
		}
		if pause = limitEvery; needed < memory/2 {
			pause = time.Second
		}
		// Setting it stops the world, so small changes are left alone.
		if want := memoryLimit(memory, needed); max(want, limit)-min(want, limit) > tightGarbageRoom/4 {
			limit = want
			debug.SetMemoryLimit(int64(limit))
		}
	}
}

// memoryLimit takes what the process would have with no garbage and no free pages.
func memoryLimit(memory, needed uint64) uint64 {
	const runtimeSlack = 3 // Go aims the heap at this many percent under what the limit allows
	return min(max(memory-memory/spareShare, (needed+tightGarbageRoom)/(100-runtimeSlack)*100), memory-memory/systemShare)
}
