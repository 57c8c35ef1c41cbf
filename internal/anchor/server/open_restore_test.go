package server

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

// The founders are cut off, and a reset gives a joiner nearly all the stake. After the restore only the founders are in reach.
func TestOpenARestoredAnchorGoesByASetThatAResetReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 10_000)
		founders, joiner, backup := all[:4], all[4], dir.Clone()
		r.keepPolling(3*time.Minute, joiner)
		block, _ := joiner.log.ForkBlock(1)
		go r.prove(t.Context(), []chain.Certificate{r.Commit(joiner.log, block)}) //nolint:errcheck // the checkpoint shows the outcome
		r.keepPolling(4*time.Second, joiner)
		r.wantCheckpoint(block)
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(time.Minute, founders...)
		var wrong error
		if r.isSigning() && r.latest.Load().log.Checkpoint() != block {
			wrong = errors.New("it signs on without the fork block, which was final")
		}
		openbug.Expect(t, wrong)
	})
}
