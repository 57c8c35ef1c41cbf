package server

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// The founders are cut off, and a reset gives a joiner nearly all the stake. After the restore only the founders are in reach.
func TestOpenARestoredAnchorGoesByASetThatAResetReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 10_000)
		founders, joiner, backup := all[:4], all[4], dir.Clone()
		r.keepPolling(3*time.Minute, joiner)
		block, _ := joiner.log.ForkBlock(1)
		must.Get(r.prove([]chain.Certificate{r.Commit(joiner.log, block)}))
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

// Only validator 0 has read a registration, and it is down during the restore.
func TestOpenARestoreLosesEntriesThatOnlyAnAbsentNodeHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		backup, holder := dir.Clone(), all[0]
		must.Get(r.register([]chain.Registration{r.Registration(5, 1, 0)}))
		r.poll(holder)
		r.end()

		r = startOn(t, r.Chain, backup, holder.log)
		r.keepPolling(time.Minute, all[1:]...)
		r.signsAfter(0, true)
		var wrong error
		if code := r.show(0); code != http.StatusOK {
			wrong = fmt.Errorf("the registration is gone, and its holder's polls get %d", code)
		}
		openbug.Expect(t, wrong)
	})
}

// A key that joined on a second history is heard 15 s before any validator, and so looks like the set that a reset brought.
func TestOpenASecondHistorysJoinerThatIsHeardFirstSpoilsARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const joiner = 50
		c, held, _ := aged()
		second := signOn(c, backupOf(c, held, 20), 0)
		r := startOn(t, c, backupOf(c, held, 20), held)
		for range 2 {
			r.post(joiner, remote.HandBack{Entries: second.Entries(20, 10), Joined: second.RegistrationOf(c.Key(joiner).Public())})
			time.Sleep(minorityTime)
		}
		var wrong error
		if r.latest.Load().log.Hash() == second.Hash() {
			wrong = errors.New("the anchor took the second history for its own")
		}
		openbug.Expect(t, wrong)
	})
}
