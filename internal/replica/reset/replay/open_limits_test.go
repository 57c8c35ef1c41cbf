package replay

import (
	"fmt"
	"runtime"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// Allocation stands in for time, which a busy machine would blur.
func TestOpenEachOrphanThatArrivesCostsAWalkOfThemAll(t *testing.T) {
	const few, many = 25, 500
	bytesForEach := func(orphans int) uint64 {
		r := newRig(t)
		headers, offer := r.part(orphans, 1, false)
		byID := map[chain.Hash]chain.BatchHeader{}
		for _, header := range headers {
			byID[header.ID()] = header
		}
		r.report(1, offer)
		r.sendHeaders(1, headers)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for asks := r.asked(wire.WantOrphan); len(asks) > 0; asks = r.asked(wire.WantOrphan) {
			for _, ask := range asks {
				r.sendBatch(ask.To, byID[ask.Want.ID], nil)
			}
		}
		if runtime.ReadMemStats(&after); r.Held() != orphans {
			t.Fatalf("it holds %d of %d orphans", r.Held(), orphans)
		}
		return (after.TotalAlloc - before.TotalAlloc) / uint64(orphans)
	}
	var wrong error
	if small, large := bytesForEach(few), bytesForEach(many); large > 4*small {
		wrong = fmt.Errorf("an orphan allocates %d bytes among %d, and %d among %d", small, few, large, many)
	}
	openbug.Expect(t, wrong)
}
