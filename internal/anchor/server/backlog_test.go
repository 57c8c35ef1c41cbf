package server

import (
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor"
)

// A registration falls due while the anchor is down. Its block is proved in time after the restart, behind blocks that lack it.
func TestALongBacklogAfterAnOutageBringsNoReset(t *testing.T) {
	for _, proofs := range [][]int{{anchor.MaxProof - 1}, {anchor.MaxProof}, {anchor.MaxProof, anchor.MaxProof}} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 100)
			r.keepPolling(time.Minute+time.Second, all...)
			r.end()
			time.Sleep(3 * time.Minute)

			r = startOn(t, r.Chain, dir, nil)
			r.keepPolling(5*time.Second, all...)
			log, lacking := all[0].log, r.Genesis.Header()
			for _, blocks := range proofs {
				lacking = r.offerAfter(log, lacking, 0, blocks)
			}
			block := r.offerAfter(log, lacking, 1, 1)
			r.keepPolling(30*time.Second, all...)
			if log.Fork() > 0 {
				t.Fatalf("after proofs of %v blocks, the outage brought a reset", proofs)
			}
			r.wantCheckpoint(block)
			if first := log.Anchored()[1]; first != block {
				t.Errorf("block %d was logged without the overdue registration", first.Height)
			}
		})
	}
}
