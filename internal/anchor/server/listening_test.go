package server

import (
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// restoredWithout restores an anchor from before a registration, which only a follower has read.
func restoredWithout(t *testing.T) (r *restart, founders []*validator, follower *validator) {
	r, dir, all := running(t, 1)
	backup, follower := dir.Clone(), validatorsOf(r.Chain, 7)[6]
	must.Get(r.register([]chain.Registration{r.Registration(5, 1, 0)}))
	r.poll(follower)
	r.end()
	return startOn(t, r.Chain, backup, follower.log.Frozen()), all[:4], follower
}

func (r *restart) wantHeld() {
	r.Helper()
	r.signsAfter(0, true)
	if log := r.latest.Load().Log(); log.Len() < r.held.Len() || log.HashAt(r.held.Len()) != r.held.Hash() {
		r.Fatal("the anchor signs without the entries that it was offered")
	}
}

func TestAFollowerThatWasToldToWaitGetsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, founders, follower := restoredWithout(t)
		r.keepPolling(time.Minute, follower)
		r.keepPolling(12*time.Second, founders...)
		r.keepPolling(5*time.Second, append(founders, follower)...)
		r.wantHeld()
	})
}

func TestAnAnswerLapsesWhenItsValidatorHasReadMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, founders, follower := restoredWithout(t)
		r.keepPolling(5*time.Second, founders[:2]...)
		must.Get(founders[0].log.Extend(keys.Verifier{}, follower.log.Entries(0, remote.MaxPage))) // by relay
		r.show(0)
		r.keepPolling(time.Minute, founders[1:3]...)
		r.keepPolling(5*time.Second, founders...)
		r.wantHeld()
	})
}

// A follower shows a final block of a set that the founders have never heard of, and then goes down.
func TestAnAnchorThatWasShownALaterFinalBlockWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		backup, follower := dir.Clone(), validatorsOf(r.Chain, 7)[6]
		must.Get(r.register([]chain.Registration{r.Registration(4, 10_000, 1)}))
		block := r.anchorAResetWith(all[4])
		r.poll(follower)
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.poll(follower)
		r.keepPolling(2*time.Minute, all[:4]...)
		r.signsAfter(0, false)
		r.keepPolling(5*time.Second, all...)
		r.signsAfter(0, true)
		r.wantCheckpoint(block)
	})
}

// The founders' disks go back with the anchor's, and they are the first to answer.
func TestAllOfAnOldSetCannotCutTheListeningShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 10_000)
		r.anchorAResetWith(all[4])
		r.end()

		r = startOn(t, r.Chain, disk.NewMemory(), all[4].log.Frozen())
		r.stop()
		r.cfg.ListenFor = authority.RollCallTime
		r.launch()
		r.keepPolling(2*time.Second, validatorsOf(r.Chain, 4)...)
		r.keepPolling(5*time.Second, all[4])
		r.wantHeld()
	})
}
