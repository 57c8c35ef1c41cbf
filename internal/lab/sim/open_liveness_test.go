//go:build faults

package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

func lateFirstBlock(took time.Duration) error {
	if took > commitLimit {
		return fmt.Errorf("the block after the fork block took %s, and promise 5 says %s", took, commitLimit)
	}
	return nil
}

// 5 of 16 validators lie, and the draw gives them the first turns after the fork block.
func TestOpenHostileTurnsMissTheTenSeconds(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.validators, p.latency, p.snapshotEvery = 16, 150*time.Millisecond, 1024 }
	openbug.Expect(t, firstMiss(t, 3, "", shape, func(w *world) error {
		return lateFirstBlock(w.firstBlockAfterAReset(5, 5, (*puppets).splitTheVotes))
	}))
}
