package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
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
	"harbor.example/kestrel/keys"
)

// A validator is what a node keeps of the anchor's word.
type validator struct {
	number  int
	log     *anchor.Log
	notice  *anchor.Notice
	footing anchor.Footing
	// commits are those that it has saved, from block 1 on.
	commits []chain.Certificate
}

func validatorsOf(c *anchortest.Chain, count int) (all []*validator) {
	for i := range count {
		all = append(all, &validator{number: i, log: anchor.NewLog(c.Genesis)})
	}
	return all
}

// poll has validators read the log once, or hand back what the anchor lacks.
func (r *restart) poll(validators ...*validator) {
	for _, v := range validators {
		h := remote.Holding{Len: v.log.Len(), Saved: v.log.Len(), Hash: v.log.Hash(), Roll: r.roll()}
		if v.notice != nil && v.log.CheckNotice(keys.Verifier{}, v.notice) == nil {
			h.Noted = v.notice.Block.Height
		}
		h.Kept = chain.Height(len(v.commits))
		path := h.SignedBy(r.ID, r.Key(v.number)).Path()
		reply := r.get(path)
		if reply.Code == http.StatusConflict {
			back := remote.HandBack{Entries: v.log.Entries(min(r.length(), h.Len-1), remote.MaxPage), Newest: v.log.Newest(), Notice: v.notice}
			back.Lineage, back.Reset, back.Footing = v.log.Lineage(), v.log.LastReset(), v.footing
			back.Commit = v.commitFor(r.latest.Load().Log().Checkpoint().Height)
			back.Handovers = v.log.Keys().Handovers
			usual := remote.PageToHandBack(v.log, 0, 0)
			back.Cuts, back.SinceNewest = usual.Cuts, usual.SinceNewest
			var answer remote.HandedBack
			must.Pass(r.T, json.Unmarshal(r.send(r.Context(), http.MethodPost, path, remote.CBORType, codec.Encode(back)).Body.Bytes(), &answer))
			if w := answer.Waiver; w != nil && v.log.CheckWaiver(keys.Verifier{}, w, v.footing.Needs(w.Footing)) == nil {
				kept := append(v.log.Entries(0, int(w.Next.Index)), w.Next)
				v.log = anchor.NewLog(r.Genesis)
				must.Get(v.log.Extend(keys.Verifier{}, kept))
			}
			continue
		}
		var page remote.Page
		must.Pass(r.T, json.Unmarshal(reply.Body.Bytes(), &page))
		must.Get(v.log.Extend(keys.Verifier{}, page.Entries))
		if page.Notice != nil {
			must.Pass(r.T, v.log.CheckNotice(keys.Verifier{}, page.Notice))
			v.notice = page.Notice
		}
	}
}

func (r *restart) keepPolling(span time.Duration, validators ...*validator) {
	for range span / time.Second {
		r.poll(validators...)
		time.Sleep(time.Second)
	}
}

// offer sends a proof of two more blocks, and returns the last.
func (r *restart) offer(log *anchor.Log, cursor uint64) chain.Header {
	return r.offerAfter(log, log.Checkpoint(), cursor, 2)
}

func (r *restart) offerAfter(log *anchor.Log, parent chain.Header, cursor uint64, blocks int) chain.Header {
	run := r.Chain.Run(log, parent, cursor, blocks)
	must.Get(r.prove(run))
	return run[blocks-1].Header
}

func (r *restart) wantCheckpoint(want chain.Header) {
	r.Helper()
	if got := r.latest.Load().Log().Checkpoint(); got != want {
		r.Fatalf("the checkpoint is at height %d of fork %d, want %d of %d", got.Height, got.Fork, want.Height, want.Fork)
	}
}

// running starts a chain of four, whose validators have all read one registration.
func running(t *testing.T, joinerStake chain.Stake) (*restart, *disk.Memory, []*validator) {
	c, dir := anchortest.New(4, 8, time.Minute), disk.NewMemory()
	r, all := startOn(t, c, dir, nil), validatorsOf(c, 5)
	r.poll(all...)
	must.Get(r.register([]chain.Registration{c.Registration(4, joinerStake, 0)}))
	r.poll(all...)
	return r, dir, all
}

func TestNoBlockIsFinalUntilAQuorumHasItsNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		block := r.offer(all[0].log, 0)
		r.keepPolling(2*time.Second, all[0], all[1], all[4])
		r.poll(all[2])
		r.wantCheckpoint(r.Genesis.Header())
		r.poll(all[2])
		r.wantCheckpoint(block)
	})
}

// Each notice takes 8 s, and a proof of four blocks comes each second.
func TestSlowValidatorsDelayFinalityWithoutSlowingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		head := r.offerAfter(all[0].log, r.Genesis.Header(), 1, anchor.MaxProof)
		for second := range 100 {
			head = r.offerAfter(all[0].log, head, 1, 4)
			if r.keepPolling(time.Second, all[:2]...); second%4 == 0 {
				r.poll(all[2:]...)
			}
		}
		anchored := all[0].log.Anchored()
		for i, block := range anchored[1:] {
			if block.Height > anchored[i].Height+anchor.MaxProof {
				t.Errorf("block %d follows block %d, and an archive takes no such step", block.Height, anchored[i].Height)
			}
		}
		if final := all[0].log.Checkpoint().Height; final+4*16 < head.Height {
			t.Errorf("block %d of %d is final", final, head.Height)
		}
	})
}

func TestANoticeComesWithTheCheckpointThatItFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		first := r.offerAfter(all[0].log, r.Genesis.Header(), 1, anchor.MaxProof)
		r.offerAfter(all[0].log, first, 1, anchor.MaxProof)
		r.poll(all[:3]...)
		r.poll(all[:3]...)
		if r.poll(all[3]); all[3].notice == nil || all[3].log.Checkpoint() != first {
			t.Errorf("the validator has the notice %+v, at height %d", all[3].notice, all[3].log.Checkpoint().Height)
		}
	})
}

func TestAnAnchorSaysThatAnOldNoticeHoldsItsEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		r.offer(all[0].log, 0)
		r.poll(all[0])
		r.end()

		r = startOn(t, r.Chain, dir, nil)
		r.keepPolling(2*time.Second, all[:3]...)
		r.keepPolling(time.Minute, all[:2]...)
		if answer := r.get("/readyz"); answer.Code != http.StatusOK || !strings.Contains(answer.Body.String(), "--alone") {
			t.Errorf("got %s", answer.Body)
		}
		r.keepPolling(3*time.Second, all...)
		if r.signsAfter(0, true); strings.Contains(r.get("/readyz").Body.String(), "stalled") {
			t.Error("it still holds the epoch")
		}
	})
}

func TestAProofThatComesInTimeAvertsTheResetThoughItsNoticeLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		r.keepPolling(2*time.Minute-time.Second, all...)
		must.Pass(t, r.setFaults(&remote.Faults{Lag: map[chain.Key]time.Duration{r.Key(2).Public(): 4 * time.Second, r.Key(3).Public(): 4 * time.Second}}))
		lacking := r.offer(all[0].log, 0)
		block := r.offerAfter(all[0].log, lacking, 1, 2)
		r.keepPolling(5*time.Second, all...)
		r.wantCheckpoint(r.Genesis.Header())
		r.keepPolling(3*time.Second, all...)
		if r.wantCheckpoint(block); all[0].log.Fork() != 0 || all[0].log.Epoch().Number != 2 || all[0].log.ProofOf(lacking.Height) != nil {
			t.Errorf("it is at fork %d, in epoch %d, or has logged a late proof that lacks the registration", all[0].log.Fork(), all[0].log.Epoch().Number)
		}
	})
}

func TestAProofThatNoQuorumNotesMissesItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		r.offer(all[0].log, 1)
		r.keepPolling(time.Minute, all[:2]...)
		if why := r.status().Stalled; !strings.Contains(why, "200 of 400") {
			t.Errorf("the status says %q", why)
		}
		r.keepPolling(2*time.Minute, all[:2]...)
		r.keepPolling(3*time.Second, all...)
		if r.wantCheckpoint(r.Genesis.Header()); all[0].log.Fork() != 1 {
			t.Errorf("the fork is %d", all[0].log.Fork())
		}
	})
}

// Only validator 0 has read the proof's entry, and it is down. Validator 1 denies its notice, and a deadline has passed.
func TestARestoredAnchorKeepsAFinalBlockThatNoAnsweringValidatorHasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		r.keepPolling(time.Minute+time.Second, all...)
		backup := dir.Clone()
		block := r.offer(all[0].log, 0)
		r.poll(all[2], all[1], all[2], all[1], all[0], all[0], all[0])
		if r.end(); all[0].log.Checkpoint() != block || all[2].log.Checkpoint() == block {
			t.Fatal("the block is not final at validator 0 alone")
		}
		all[1].notice = nil
		time.Sleep(time.Hour)

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(time.Minute, all[1], all[3], all[4])
		r.signsAfter(0, false)
		r.keepPolling(30*time.Second, all[1:]...)
		if r.wantCheckpoint(block); all[1].log.Fork() != 1 || all[1].log.Base(1) != block {
			t.Error("the reset does not build on the final block")
		}
		if now, was := all[1].log.ProofOf(block.Height).Time, all[0].log.ProofOf(block.Height).Time; now != was {
			t.Errorf("the proof is dated %d, and was accepted at %d", now, was)
		}
	})
}

func TestAnOutageOverADeadlineLeavesTimeForAProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		r.keepPolling(time.Minute+time.Second, all...)
		r.end()
		time.Sleep(time.Hour)

		r = startOn(t, r.Chain, dir, nil)
		r.keepPolling(10*time.Second, all...)
		block := r.offer(all[0].log, 1)
		r.keepPolling(time.Minute, all...)
		if r.wantCheckpoint(block); all[0].log.Fork() != 0 {
			t.Error("the outage brought a reset")
		}
	})
}

func TestARestoredAnchorLearnsOfAResetFromTheNewSetAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 10_000)
		joiner := all[4]
		r.keepPolling(3*time.Minute, joiner)
		r.end()

		r = startOn(t, r.Chain, disk.NewMemory(), nil)
		r.keepPolling(30*time.Second, joiner)
		if r.signsAfter(0, true); r.latest.Load().Log().Fork() != 1 {
			t.Error("it does not know of the reset")
		}
	})
}

func TestARestoredAnchorLearnsOfAResetFromItsSurvivors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 1)
		must.Get(r.register([]chain.Registration{r.Registration(2, 0, 0), r.Registration(3, 0, 0)}))
		r.keepPolling(3*time.Minute, all[:2]...)
		r.end()

		r = startOn(t, r.Chain, disk.NewMemory(), nil)
		r.keepPolling(30*time.Second, all[:2]...)
		r.signsAfter(0, true)
	})
}

func TestARollCallAlsoWaitsForTheSetThatANoticeBrings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1000)
		backup := dir.Clone()
		block := r.offer(all[0].log, 1)
		r.poll(all...)
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(time.Minute, all[:4]...)
		r.signsAfter(0, false)
		r.keepPolling(3*time.Second, all...)
		r.wantCheckpoint(block)
	})
}

func TestAnAnchorSignsAloneOnlyUntilAQuorumIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		r, all := startOn(t, c, disk.NewMemory(), nil), validatorsOf(c, 4)
		r.goAlone()
		r.keepPolling(3*time.Second, all[:2]...)
		first := r.offer(all[0].log, 0)
		r.wantCheckpoint(first)
		r.keepPolling(3*time.Second, all...)
		r.offer(all[0].log, 0)
		r.wantCheckpoint(first)
	})
}

func TestARestoredAnchorDeniesNoBlockThatMayBeFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		backup := dir.Clone()
		block := r.offer(all[0].log, 0)
		r.poll(all[:3]...)
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(2*time.Second, all[:3]...)
		r.keepPolling(5*time.Second, all[:2]...)
		r.signsAfter(0, true)
		paths := []string{termsPath + "?challenge=" + chain.Hash{1}.String(), fmt.Sprint(firstProofPath, "?height=", block.Height)}
		for _, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
			for _, path := range paths {
				if answer := r.get(path); answer.Code != want {
					t.Errorf("%.20s gave %d, want %d", path, answer.Code, want)
				}
			}
			r.keepPolling(3*time.Second, all...)
			r.wantCheckpoint(block)
		}
	})
}
