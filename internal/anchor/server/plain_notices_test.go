package server

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
)

// offerInTurn sends one proof for each cursor, a second apart, and returns their last blocks.
func (r *restart) offerInTurn(log *anchor.Log, cursors ...uint64) (blocks []chain.Header) {
	block := log.Checkpoint()
	for _, cursor := range cursors {
		block = r.offerAfter(log, block, cursor, 2)
		blocks = append(blocks, block)
		time.Sleep(time.Second)
	}
	return blocks
}

func TestNoticesFollowEachOtherUntilOneChangesTheSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		blocks := r.offerInTurn(all[0].log, 0, 0, 1, 1)
		if r.poll(all...); all[0].notice.Block != blocks[2] {
			t.Fatalf("the highest notice is of block %d", all[0].notice.Block.Height)
		}
		r.poll(all...)
		r.wantCheckpoint(blocks[2])
		r.keepPolling(3*time.Second, all...)
		r.wantCheckpoint(blocks[3])
	})
}

func TestAHigherNoticeCountsForALowerOneOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		lower := r.offer(all[0].log, 0)
		r.keepPolling(2*time.Second, all[0])
		r.offerAfter(all[0].log, lower, 0, 2)
		r.keepPolling(2*time.Second, all[1], all[2])
		r.wantCheckpoint(lower)
	})
}

func TestFastBlocksShareTheirEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		block := r.Genesis.Header()
		for range 500 {
			block = r.offerAfter(all[0].log, block, 0, 1)
			r.poll(all[:3]...)
			time.Sleep(20 * time.Millisecond)
		}
		r.keepPolling(3*time.Second, all...)
		if r.wantCheckpoint(block); len(all[0].log.Anchored()) > 106 {
			t.Errorf("ten seconds' blocks took %d entries", len(all[0].log.Anchored())-1)
		}
	})
}

// Validator 0 alone has read that a block is final. The others hand back a higher notice, so that block gets no entry again.
func TestAHolderOfALostProofReadsOnOnceAHigherBlockIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		backup, lower := dir.Clone(), r.offer(all[0].log, 0)
		r.keepPolling(time.Second, all[0])
		higher := r.offerAfter(all[0].log, lower, 0, 2)
		r.poll(all[1], all[2], all[1], all[2])
		r.acknowledge(all[0], r.roll())
		r.poll(all[0])
		if r.end(); all[0].log.Checkpoint() != lower {
			t.Fatal("the block is not final at validator 0")
		}

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(10*time.Second, all[1:]...)
		r.wantCheckpoint(higher)
		if r.wantLevel(all[0], 0); !all[0].log.Covers(lower) || all[0].log.ProofOf(lower.Height) != nil {
			t.Error("the lower block is not final, or has an entry")
		}
	})
}

func (r *restart) acknowledge(v *validator, roll chain.Hash) (status int) {
	h := remote.Holding{Len: v.log.Len(), Hash: v.log.Hash(), Noted: v.notice.Block.Height, Roll: roll}.SignedBy(r.ID, r.Key(v.number))
	return r.postAcknowledged(h)
}

func (r *restart) postAcknowledged(h remote.Holding) (status int) {
	defer synctest.Wait()
	return r.send(r.Context(), http.MethodPost, strings.Replace(h.Path(), "/v1/log", remote.AcknowledgementsPath, 1), remote.JSONType, nil).Code
}

func TestAnAcknowledgementCountsOnlyIfItIsSignedForThisHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		block, v := r.offer(all[0].log, 0), all[2]
		r.poll(all[0], all[1], all[0], all[1], v)
		forged := remote.Holding{Len: v.log.Len(), Hash: v.log.Hash()}.SignedBy(r.ID, r.Key(2))
		forged.Noted = block.Height
		other := remote.Holding{Len: v.log.Len(), Hash: chain.Hash{1}, Noted: block.Height}.SignedBy(r.ID, r.Key(2))
		later := anchor.NameRoll(r.ID, r.Anchor, anchor.RollNumber(r.roll())+1, 0)
		for i, status := range []int{r.postAcknowledged(forged), r.postAcknowledged(other), r.acknowledge(v, later)} {
			if status == http.StatusOK {
				t.Errorf("acknowledgement %d was taken", i)
			}
		}
		r.wantCheckpoint(r.Genesis.Header())
	})
}

// The deadline is at 2:00, the proof comes at 1:59, and a quorum has its notice at 2:03.
func TestAProofThatIsJustInTimeMovesNoLaterDeadline(t *testing.T) {
	for registers, shift := range map[bool]time.Duration{false: 0, true: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r, _, all := running(t, 100)
			log := all[0].log
			r.keepPolling(2*time.Minute-time.Second, all...)
			deadline, block := log.Epoch().Ends, r.offer(log, 1)
			if time.Sleep(2 * time.Second); registers { // and that one still gets a whole epoch
				must.Get(r.register([]chain.Registration{r.Registration(5, 1, 0)}))
			}
			time.Sleep(time.Second)
			r.keepPolling(3*time.Second, all...)
			if r.wantCheckpoint(block); log.Fork() != 0 || log.Epoch().Ends != deadline.Add(time.Minute+shift) {
				t.Errorf("the next epoch ends %s after the deadline, on fork %d", log.Epoch().Ends.Sub(deadline), log.Fork())
			}
		})
	}
}
