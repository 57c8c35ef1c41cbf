package server

import (
	"encoding/json"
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
	"harbor.example/kestrel/keys"
)

// A validator is what a node keeps of the anchor's word.
type validator struct {
	number int
	log    *anchor.Log
	notice *anchor.Notice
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
		h := remote.Holding{Len: v.log.Len(), Saved: v.log.Len(), Hash: v.log.Hash(), Roll: r.start.rollID}
		if v.notice != nil && v.log.Awaits(v.notice.Block) {
			h.Noted = v.notice.Block.Height
		}
		path := h.SignedBy(r.ID, r.Key(v.number)).Path()
		reply := r.get(path)
		if reply.Code == http.StatusConflict {
			back := remote.HandBack{Entries: v.log.Entries(min(r.length(), h.Len-1), remote.MaxPage), Newest: v.log.Newest(), Notice: v.notice}
			r.send(r.Context(), http.MethodPost, path, remote.CBORType, codec.Encode(back))
			continue
		}
		var page remote.Page
		must.Pass(r.T, json.Unmarshal(reply.Body.Bytes(), &page))
		if page.Notice != nil {
			must.Pass(r.T, v.log.CheckNotice(keys.Verifier{}, page.Notice))
			v.notice = page.Notice
		}
		must.Get(v.log.Extend(keys.Verifier{}, page.Entries))
	}
}

func (r *restart) keepPolling(span time.Duration, validators ...*validator) {
	for range span / time.Second {
		r.poll(validators...)
		time.Sleep(time.Second)
	}
}

// offer sends a proof of two more blocks, and returns the last. The answer comes later.
func (r *restart) offer(log *anchor.Log, cursor uint64) (chain.Header, <-chan error) {
	run, answer := r.Chain.Run(log, log.Checkpoint(), cursor, 2), make(chan error, 1)
	custodians := r.Custodians(log, run[1].Header)
	go func() {
		_, err := r.prove(r.Context(), run, custodians...)
		answer <- err
	}()
	synctest.Wait()
	return run[1].Header, answer
}

func (r *restart) wantCheckpoint(want chain.Header) {
	r.Helper()
	if got := r.latest.Load().log.Checkpoint(); got != want {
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
		block, answer := r.offer(all[0].log, 0)
		r.keepPolling(2*time.Second, all[0], all[1], all[4])
		r.poll(all[2])
		if r.wantCheckpoint(r.Genesis.Header()); len(answer) > 0 {
			t.Fatalf("the prover was told %v", <-answer)
		}
		r.poll(all[2])
		r.wantCheckpoint(block)
		must.Pass(t, <-answer)
	})
}

func TestAProofThatNoQuorumNotesMissesItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 100)
		_, answer := r.offer(all[0].log, 1)
		r.keepPolling(3*time.Minute, all[:2]...)
		r.keepPolling(3*time.Second, all...)
		if r.wantCheckpoint(r.Genesis.Header()); <-answer == nil || all[0].log.Fork() != 1 {
			t.Errorf("the prover was told of success, or the fork is %d", all[0].log.Fork())
		}
	})
}

// Only validator 0 has read the proof's entry, and it is down. Validator 1 denies its notice, and a deadline has passed.
func TestARestoredAnchorKeepsAFinalBlockThatNoAnsweringValidatorHasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		r.keepPolling(time.Minute+time.Second, all...)
		backup := dir.Clone()
		block, _ := r.offer(all[0].log, 0)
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
		block, _ := r.offer(all[0].log, 1)
		r.keepPolling(time.Minute, all...)
		if r.wantCheckpoint(block); all[0].log.Fork() != 0 {
			t.Error("the outage brought a reset")
		}
	})
}

func TestARollCallAlsoWaitsForTheSetThatANoticeBrings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1000)
		backup := dir.Clone()
		block, _ := r.offer(all[0].log, 1)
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
		first, _ := r.offer(all[0].log, 0)
		r.wantCheckpoint(first)
		r.keepPolling(3*time.Second, all...)
		r.offer(all[0].log, 0)
		r.wantCheckpoint(first)
	})
}
