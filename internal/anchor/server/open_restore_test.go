package server

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// The founders are cut off before a joiner registers for nearly all the stake, and the backup is as old. After the restore only they are in reach.
func TestOpenARestoredAnchorGoesByASetThatAResetReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		founders, joiner, backup := all[:4], all[4], dir.Clone()
		must.Get(r.register([]chain.Registration{r.Registration(4, 10_000, 1)}))
		block := r.anchorAResetWith(joiner)
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(time.Minute, founders...)
		var wrong error
		if r.isSigning() && r.latest.Load().Log().Checkpoint() != block {
			wrong = errors.New("it signs on without the fork block, which was final")
		}
		openbug.Expect(t, wrong)
	})
}

// A reset on a second history gave one key nearly all the stake, and that key is heard a minute before any validator.
func TestOpenASecondHistorysQuorumThatIsHeardFirstSpoilsARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, _ := aged()
		r := startOn(t, c, backupOf(c, held, 20), held)
		r.keepPolling(time.Minute, resetOn(c, backupOf(c, held, 20), 50, 10_000))
		var wrong error
		if r.length() > 20 {
			wrong = errors.New("the anchor took the second history for its own")
		}
		openbug.Expect(t, wrong)
	})
}

// A joiner with nearly all the stake never starts, and leaves an epoch later. An anchor that runs on gives the founders
// the chain back with a second reset. This one is down for 2 s at the first deadline, and keeps its disk.
func TestOpenARestartedAnchorWaitsForAnAbsentSet(t *testing.T) {
	slow.Test(t)
	foundersResume := func(restarts bool) (resumed bool) {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 10_000)
			founders := all[:4]
			r.keepPolling(90*time.Second, founders...)
			must.Get(r.register([]chain.Registration{r.Registration(4, 0, 1)}))
			if r.keepPolling(29*time.Second, founders...); restarts {
				r.end()
				time.Sleep(2 * time.Second)
				r = startOn(t, r.Chain, dir, nil)
			}
			r.keepPolling(5*time.Minute, founders...)
			resumed = founders[0].log.Required() == 2
		})
		return resumed
	}
	if !foundersResume(false) {
		t.Fatal("the founders did not get the chain back, though the anchor ran on")
	}
	var wrong error
	if !foundersResume(true) {
		wrong = errors.New("the anchor waits for the joiner, or for --alone")
	}
	openbug.Expect(t, wrong)
}

// The thief holds the anchor's key, which has not been replaced yet, and no validator's key or token.
func TestOpenAThiefOfTheKeyAddsEntriesInARollCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		held, _, whole := lived(c)
		stolen := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, whole.Clone()))
		must.Get(stolen.Direct().Register(chain.TimeOf(time.Now()), c.Registration(outsider, 10_000, 0)))
		r := startOn(t, c, whole, held)
		for i := range 3 {
			r.show(i)
		}
		r.held = stolen.Log()
		r.handOver(outsider, 1)
		var wrong error
		if r.latest.Load().Log().HasStake(c.Key(outsider).Public()) {
			wrong = errors.New("the anchor took the thief's entry for one that it had lost")
		}
		openbug.Expect(t, wrong)
	})
}
