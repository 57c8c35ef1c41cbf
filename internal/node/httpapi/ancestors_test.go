package httpapi

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestTheProofsOfALongCarryShareOneWalk(t *testing.T) {
	n := newTestNode(t)
	var headers []chain.BatchHeader
	for range 300 {
		headers = append(headers, n.Commit().Header)
	}
	pr, tip := n.server.prover, headers[len(headers)-1].Ref()
	for i, first := range headers {
		if got := must.Get(pr.batchesFrom(first, tip)); len(got) != len(headers)-i || got[0] != first || got[len(got)-1].Ref() != tip {
			t.Fatalf("from batch %d it has %d headers", first.Seq, len(got))
		}
	}
	if allocs := testing.AllocsPerRun(10, func() { must.Get(pr.batchesFrom(headers[1], tip)) }); allocs > 2 {
		t.Errorf("another proof takes %.0f allocations", allocs)
	}
	stranger := headers[1]
	stranger.Time++
	if _, err := pr.batchesFrom(stranger, tip); err == nil {
		t.Error("it leads from another fork's batch")
	}
}
