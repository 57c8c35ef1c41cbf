package server

import (
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// pollUnanswered loses the anchor's replies.
func (r *restart) pollUnanswered(validators ...*validator) {
	for _, v := range validators {
		double := *v
		double.log = anchor.NewLog(r.Genesis)
		must.Get(double.log.Extend(keys.Verifier{}, v.log.Entries(0, int(v.log.Len()))))
		r.poll(&double)
	}
}

// answerOnly ends a roll call. The validators hand back their notices, and read nothing of its outcome.
func (r *restart) answerOnly(validators ...*validator) {
	for !r.isSigning() {
		r.pollUnanswered(validators...)
		time.Sleep(time.Second)
		synctest.Wait()
	}
}

// afterALostProof returns a restored anchor whose roll call all but validator 0 have answered, and a block that only that one has read as final.
// The notice that comes back is of that block, or of a later one.
func afterALostProof(t *testing.T, laterNotice bool) (_ *restart, _ *disk.Memory, _ []*validator, final chain.Header) {
	c, dir := anchortest.New(4, 8, time.Hour), disk.NewMemory()
	r, all := startOn(t, c, dir, nil), validatorsOf(c, 4)
	r.keepPolling(2*time.Second, all...)
	backup, final := dir.Clone(), r.offer(all[0].log, 0)
	if r.poll(all...); laterNotice {
		time.Sleep(time.Second)
		r.offerAfter(all[0].log, final, 0, 2)
	}
	r.poll(all[1], all[2], all[0], all[0])
	if r.end(); all[0].log.Checkpoint() != final || all[1].log.Checkpoint() == final {
		t.Fatal("the block is not final at validator 0 alone")
	}
	r = startOn(t, c, backup, nil)
	r.answerOnly(all[1:]...)
	return r, backup, all, final
}

func TestAQuorumThatNeedsTheHolderOfALostProofGoesOn(t *testing.T) {
	for name, meanwhile := range map[string]func(*restart, []*validator){
		"at once":         func(*restart, []*validator) {},
		"after a restart": func(r *restart, _ []*validator) { r.end(); r.launch() },
		"after a removal": func(r *restart, _ []*validator) {
			must.Get(r.register([]chain.Registration{r.Registration(3, 0, 0), r.Registration(0, 120, 0)}))
		},
		"after a removal and a restart": func(r *restart, _ []*validator) {
			must.Get(r.register([]chain.Registration{r.Registration(3, 0, 0), r.Registration(0, 120, 0)}))
			r.end()
			r.launch()
		},
	} {
		for _, laterNotice := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r, _, all, final := afterALostProof(t, laterNotice)
					meanwhile(r, all)
					r.keepPolling(10*time.Second, all[:3]...)
					r.wantLevel(all[0], 0)
					if got := all[0].log.Checkpoint(); got.Height < final.Height || laterNotice != (got != final) {
						t.Errorf("block %d was final, and now block %d is", final.Height, got.Height)
					}
					block := r.offer(all[0].log, 0)
					r.keepPolling(3*time.Second, all[:3]...)
					r.wantCheckpoint(block)
				})
			})
		}
	}
}

// The one honest validator that handed the notice back is down at the next start, and another denies it.
func TestALatecomerThatAnswersARollCallBringsItsFinalBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all, final := afterALostProof(t, false)
		all[2].notice, all[3].notice = nil, nil
		r.end()
		r.launch()
		r.keepPolling(10*time.Second, all[0], all[2], all[3])
		r.wantCheckpoint(final)
	})
}

// As above, but the latecomer holds only the notice, and an entry that the restore lost.
func TestALatecomerThatAnswersARollCallBringsItsNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		backup, final := dir.Clone(), r.offer(all[0].log, 0)
		r.poll(all[:3]...)
		must.Get(r.register([]chain.Registration{r.Registration(5, 1, 0)}))
		r.poll(all[0])
		r.pollUnanswered(all[1], all[2])
		r.wantCheckpoint(final)
		r.end()

		all[2].notice = nil
		r = startOn(t, r.Chain, backup, nil)
		r.answerOnly(all[1:4]...)
		r.end()
		r.launch()
		r.keepPolling(10*time.Second, all[0], all[2], all[3])
		r.wantCheckpoint(final)
	})
}

// Its blocks rest on a registration that the restore lost, so it can have no waiver.
func TestNoSetThatHasNeverSignedCondemnsALogThatAQuorumRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		backup, late := dir.Clone(), all[0]
		must.Get(r.register([]chain.Registration{r.Registration(5, 1, 0)}))
		r.poll(late)
		late.footing = late.log.Footing(0, 2)
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(5*time.Second, all[1:4]...)
		must.Get(r.register([]chain.Registration{r.Registration(3, 0, 0), r.Registration(0, 120, 0)}))
		r.poll(late)
		must.Pass(t, r.stopped)
	})
}

func TestALatecomerGetsItsWaiverThoughTheAnchorHasSinceGoneAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all, _ := afterALostProof(t, true)
		r.goAlone()
		r.keepPolling(5*time.Second, all[1:3]...)
		r.wantLevel(all[0], 0)
	})
}

// The first to return has the lower proof logged again.
func TestTwoLatecomersWithDifferentProofsBothGetWaivers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dir := anchortest.New(7, 8, time.Hour), disk.NewMemory()
		r, all := startOn(t, c, dir, nil), validatorsOf(c, 7)
		r.keepPolling(2*time.Second, all...)
		backup, first := dir.Clone(), r.offer(all[0].log, 0)
		r.poll(all...)
		time.Sleep(time.Second)
		second := r.offerAfter(all[0].log, first, 0, 2)
		r.poll(all[2:6]...)
		r.poll(all[0], all[0])
		r.pollUnanswered(all[0], all[2], all[3], all[4], all[5])
		r.poll(all[1])
		if r.end(); all[0].log.Checkpoint() != first || all[1].log.Checkpoint() != second {
			t.Fatal("they don't hold different proofs")
		}

		r = startOn(t, c, backup, nil)
		r.answerOnly(all[2:]...)
		r.keepPolling(5*time.Second, all[:5]...)
		r.wantLevel(all[0], 0)
		r.wantLevel(all[1], 0)
	})
}
