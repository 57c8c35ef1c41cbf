package server

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// anchorAResetWith returns a fork block that is final, and that only one validator has read.
func (r *restart) anchorAResetWith(v *validator) chain.Header {
	r.keepPolling(3*time.Minute, v)
	block, _ := v.log.ForkBlock(1)
	must.Get(r.prove([]chain.Certificate{r.Commit(v.log, block)}))
	r.keepPolling(4*time.Second, v)
	r.wantCheckpoint(block)
	return block
}

func (r *restart) wantLevel(v *validator, fork chain.Fork) {
	r.Helper()
	r.keepPolling(3*time.Second, v)
	if r.poll(v); r.stopped != nil || v.log.Hash() != r.latest.Load().Log().Hash() || v.log.Fork() != fork {
		r.Fatalf("validator %d has %d entries of %d, at fork %d, want %d; the anchor's error is %v", v.number, v.log.Len(), r.length(), v.log.Fork(), fork, r.stopped)
	}
}

// The founders have read the joiner's registration, and not the reset that gave it nearly all the stake.
func TestARollCallWaitsForASetWhoseDeadlineHasPassed(t *testing.T) {
	for _, readFor := range []time.Duration{0, 90 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 10_000)
			founders, backup := all[:4], dir.Clone()
			r.keepPolling(readFor, founders...)
			block := r.anchorAResetWith(all[4])
			r.end()

			r = startOn(t, r.Chain, backup, nil)
			r.keepPolling(time.Minute, founders...)
			r.signsAfter(0, false)
			r.keepPolling(5*time.Second, all...)
			r.signsAfter(0, true)
			r.wantCheckpoint(block)
		})
	}
}

func TestARollCallWaitsForNoJoinerBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 10_000)
		r.keepPolling(2*time.Minute-time.Second, all[:4]...)
		r.end()

		r = startOn(t, r.Chain, dir, nil)
		r.keepPolling(5*time.Second, all[:3]...)
		r.signsAfter(0, true)
	})
}

// Only one node has read a registration, and it is down during the restore. As a joiner it has most of the coming set.
func TestAHolderOfLostEntriesReadsOnWithNoReset(t *testing.T) {
	for _, holder := range []int{0, 4} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 1000)
			backup := dir.Clone()
			must.Get(r.register([]chain.Registration{r.Registration(5, 1, 0)}))
			r.poll(all[holder])
			r.end()

			r = startOn(t, r.Chain, backup, nil)
			r.keepPolling(time.Minute, all[1:4]...)
			r.wantLevel(all[holder], 0)
		})
	}
}

func TestAHolderOfALostProofReadsOnOnceThatIsLoggedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		backup, block := dir.Clone(), r.offer(all[0].log, 0)
		r.poll(all[2], all[1], all[2], all[1], all[0], all[0], all[0])
		if r.end(); all[0].log.Checkpoint() != block {
			t.Fatal("the block is not final at validator 0")
		}

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(10*time.Second, all[1:]...)
		r.wantLevel(all[0], 0)
	})
}

// The restored anchor stays on fork 0 if it gets a proof in time, and otherwise opens a fork 1 of its own.
func TestAHolderOfALostResetGoesBackToTheAnchorsFork(t *testing.T) {
	for proved, fork := range map[bool]chain.Fork{false: 1, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 100)
			backup, holder := dir.Clone(), all[0]
			r.keepPolling(3*time.Minute, holder)
			lost := holder.log.LastReset()
			r.end()

			r = startOn(t, r.Chain, backup, holder.log)
			if r.keepPolling(5*time.Second, all[1:]...); proved {
				r.offer(all[1].log, 1)
			}
			r.keepPolling(3*time.Minute, all[1:]...)
			r.wantLevel(holder, fork)
			forged := *lost
			forged.Block.Fork = 9
			for reset, want := range map[*anchor.Reset]int{lost: http.StatusOK, &forged: http.StatusBadRequest} {
				if code := r.post(outsider, remote.HandBack{Reset: reset}); code != want {
					t.Errorf("the reset to fork %d got %d", reset.Block.Fork, code)
				}
			}
			r.wantLevel(holder, fork)
		})
	}
}

func TestNoWaiverComesFromALoneAnchorOrTakesAFinalBlock(t *testing.T) {
	for proofs, alone := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 100)
			r.end()
			held := signOn(r.Chain, dir.Clone(), proofs)
			holder := &validator{number: 0, log: held}
			time.Sleep(time.Second)

			if r = startOn(t, r.Chain, dir, nil); alone {
				r.goAlone()
			} else {
				r.keepPolling(5*time.Second, all[1:]...)
				r.offer(all[1].log, 0)
				r.keepPolling(5*time.Second, all[1:]...)
			}
			r.signsAfter(time.Second, true)
			if r.keepPolling(5*time.Second, holder); holder.log != held {
				t.Errorf("alone is %v, and the holder dropped its entries", alone)
			}
		})
	}
}

func TestALatecomerAnswersOnlyThePresentRollCallAndNotFromAnotherStart(t *testing.T) {
	for _, c := range []struct{ replayed, otherStart, signs bool }{{signs: true}, {replayed: true}, {otherStart: true}} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 1)
			backup, late := dir.Clone(), all[0]
			must.Get(r.register([]chain.Registration{r.Registration(5, 1, 0)}))
			r.poll(late)
			lost := late.log.Len() - 1
			if r.end(); c.otherStart {
				late.log = signOn(r.Chain, dir, 0)
			}
			r = startOn(t, r.Chain, backup, nil)
			r.keepPolling(5*time.Second, all[1:4]...)
			r.end()

			roll := r.roll()
			if r = startOn(t, r.Chain, backup, nil); !c.replayed {
				roll = r.roll()
			}
			h := remote.Holding{Len: late.log.Len(), Hash: late.log.Hash(), Roll: roll}.SignedBy(r.ID, r.Key(late.number))
			page := remote.HandBack{Entries: late.log.Entries(lost, 1), Lineage: late.log.Lineage()}
			r.send(t.Context(), http.MethodPost, h.Path(), remote.CBORType, codec.Encode(page))
			r.keepPolling(30*time.Second, all[1:3]...)
			r.signsAfter(0, c.signs)
		})
	}
}

// The holder's blocks include the lost registration.
func TestAWaiverTakesWhatBlocksRestOnOnlyIfTheAnchorHasTheSame(t *testing.T) {
	for resent, waived := range map[int]bool{5: true, 6: false} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 1)
			backup, holder := dir.Clone(), all[0]
			must.Get(r.register([]chain.Registration{r.Registration(5, 1, 0)}))
			r.poll(holder)
			r.end()

			r = startOn(t, r.Chain, backup, nil)
			r.keepPolling(5*time.Second, all[1:4]...)
			must.Get(r.register([]chain.Registration{r.Registration(resent, 1, 0)}))
			held := holder.log
			holder.footing = held.Footing(0, 2)
			if r.poll(holder); (holder.log != held) != waived {
				t.Errorf("key %d has registered, and a waiver should be %v", resent, waived)
			}
		})
	}
}

func TestAStartsFirstEntryNamesItsRollCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 1)
		log := all[0].log
		if e := log.Entries(log.Lineage()[0].Len-1, 1)[0]; e.Record == nil || *e.Record != r.roll() {
			t.Errorf("it names %v", e.Record)
		}
	})
}

// Three save a notice, and the fourth alone reads a later reset. After a restore only one of the three reads
// the anchor's replies. The second restore hears all but that one, and so takes the reset back.
func TestASecondRestoreRollsBackNothingThatTheFirstLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		backup, block := dir.Clone(), r.offer(all[0].log, 0)
		r.poll(all[:3]...)
		r.keepPolling(3*time.Minute, all[3])
		r.end()

		r = startOn(t, r.Chain, backup.Clone(), nil)
		for range 10 {
			r.poll(all[0])
			for _, v := range all[1:3] {
				h := remote.Holding{Len: v.log.Len(), Hash: v.log.Hash(), Noted: block.Height, Roll: r.roll()}
				r.get(h.SignedBy(r.ID, r.Key(v.number)).Path())
			}
			time.Sleep(time.Second)
		}
		r.signsAfter(0, true)
		final := r.latest.Load().Log().Checkpoint()
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(30*time.Second, all[1:4]...)
		r.signsAfter(0, true)
		r.wantCheckpoint(final)
	})
}

// As above, but three read the first restore. At the second, one of them is away, and another shows an old log.
// If that has the lost reset, the honest two are no quorum, and the anchor must wait.
func TestALiarAtASecondRestoreRollsNothingBack(t *testing.T) {
	for shown, signs := range map[int]bool{1: true, 3: false} {
		synctest.Test(t, func(t *testing.T) {
			r, dir, all := running(t, 1)
			backup, block := dir.Clone(), r.offer(all[0].log, 0)
			r.poll(all[:3]...)
			r.keepPolling(3*time.Minute, all[3])
			r.end()
			liar := *all[shown]
			liar.number = 1

			r = startOn(t, r.Chain, backup.Clone(), nil)
			r.keepPolling(10*time.Second, all[:3]...)
			r.wantCheckpoint(block)
			r.end()

			r = startOn(t, r.Chain, backup, nil)
			r.keepPolling(time.Minute, all[3], &liar, all[2])
			if r.signsAfter(0, signs); signs {
				r.wantCheckpoint(block)
			}
		})
	}
}

// A founder and a joiner, with two-fifths of the coming set, hold a lost entry. A block has become final without them.
func TestLatecomersDoNotCondemnALogWithLaterFinalBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		backup := dir.Clone()
		r.keepPolling(time.Minute+time.Second, all[0], all[4])
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(5*time.Second, all[1:4]...)
		block := r.offer(all[1].log, 0)
		r.keepPolling(5*time.Second, all[1:4]...)
		r.wantCheckpoint(block)
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.poll(all[0], all[4])
		r.keepPolling(5*time.Second, all...)
		r.wantLevel(all[0], 0)
		r.wantLevel(all[4], 0)
	})
}

// One founder holds a reset that a restore lost. The anchor restarts with a notice pending, and another founder is down.
func TestAPendingNoticeHoldsUpNoWaiver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		backup := dir.Clone()
		r.keepPolling(3*time.Minute, all[0])
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(5*time.Second, all[1:4]...)
		r.offer(all[1].log, 1)
		r.keepPolling(5*time.Second, all[1:4]...)
		block := r.offer(all[1].log, 1)
		r.poll(all[1])
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(2*time.Minute, all[:3]...)
		r.signsAfter(0, true)
		r.wantCheckpoint(block)
	})
}

// restoredBehind returns an anchor in the roll call of a restore, which lacks an epoch's entry that the first few of four validators hold.
func restoredBehind(t *testing.T, holders int, notice bool) (*restart, *disk.Memory, []*validator) {
	c, dir := anchortest.New(4, 8, time.Minute), disk.NewMemory()
	r, all := startOn(t, c, dir, nil), validatorsOf(c, 4)
	r.keepPolling(2*time.Second, all...)
	backup := dir.Clone()
	if r.keepPolling(time.Minute, all[:holders]...); notice {
		r.offer(all[0].log, 0)
		r.keepPolling(2*time.Second, all[0])
	}
	r.end()
	return startOn(t, c, backup, nil), backup, all
}

// No block has become final since the restore.
func TestLatecomersWithOverAThirdStopNoAnchorThatAQuorumRestored(t *testing.T) {
	for name, c := range map[string]struct{ liar, notice, restoredAgain bool }{
		"its stake has grown since":     {},
		"a liar shows the same entries": {liar: true},
		"it holds a lost notice too":    {notice: true},
		"the disk is lost again":        {restoredAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, dir, all := restoredBehind(t, 1, c.notice)
				late := all[0]
				if r.keepPolling(5*time.Second, all[1:]...); !c.liar {
					must.Get(r.register([]chain.Registration{r.Registration(0, 2*late.log.SetAt(0).At(0).Stake, 0)}))
				}
				r.keepPolling(2*time.Second, all[1:]...)
				if r.end(); c.restoredAgain {
					dir = disk.NewMemory()
				}

				if r = startOn(t, r.Chain, dir, nil); c.restoredAgain {
					r.poll(all[1:]...)
				}
				if c.liar {
					r.poll(&validator{number: 3, log: late.log})
				}
				r.poll(late)
				must.Pass(t, r.stopped)
				r.keepPolling(5*time.Second, all[:3]...)
				r.signsAfter(0, true)
				r.wantLevel(late, 0)
			})
		})
	}
}

func TestLatecomersStopAnAnchorThatLeftThemOnTheOperatorsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := restoredBehind(t, 4, false)
		r.goAlone()
		r.signsAfter(time.Second, true)
		r.end()

		r = startOn(t, r.Chain, dir, nil)
		r.poll(all[:2]...)
		r.wantCondemned(dir)
	})
}
