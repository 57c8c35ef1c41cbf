package server

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

var nextKey = keys.TestWallet("anchor", 1)

func startHolding(t *testing.T, c *anchortest.Chain, dir disk.Dir, later ...chain.Signer) *restart {
	r := &restart{T: t, Chain: c, cfg: configOf(c, dir)}
	r.cfg.Keys = keyring.New(c.Anchor, later...)
	r.launch()
	return r
}

// approvedKey runs a chain whose validators have approved nextKey, which the anchor lacks. The backup is from before that.
func approvedKey(t *testing.T) (r *restart, backup *disk.Memory, all []*validator) {
	c, dir := anchortest.New(4, 8, time.Hour), disk.NewMemory()
	r, all = startHolding(t, c, dir), validatorsOf(c, 4)
	r.keepPolling(4*time.Second, all...)
	backup = dir.Clone()
	r.proposeAndApprove(chain.Settings{"anchor_key": nextKey.Public().String()}, all)
	r.keepPolling(3*time.Second, all...)
	r.wantKey(c.Anchor)
	return r, backup, all
}

func (r *restart) proposeAndApprove(set chain.Settings, all []*validator) {
	r.callAs("t", http.MethodPost, "/v1/rules/proposals", remote.RuleProposal{Set: set})
	id := r.latest.Load().Log().Rulebook().Proposal().ID
	for _, v := range all {
		r.callAs("", http.MethodPost, "/v1/rules/approvals", remote.RuleApproval{ID: id, Approval: chain.Approve(id, r.Key(v.number))})
	}
}

// replaceKey polls until the anchor has handed over, and leaves the validators just short of that entry.
func (r *restart) replaceKey(all ...*validator) {
	r.cfg.Keys.Add(nextKey)
	r.keepPolling(4*time.Second, all...)
	r.wantKey(nextKey)
	for _, v := range all {
		kept := v.log.Entries(0, int(v.log.HandedOverAt()))
		v.log = anchor.NewLog(r.Genesis)
		must.Get(v.log.Extend(keys.Verifier{}, kept))
	}
}

func (r *restart) wantKey(key chain.Signer) {
	r.Helper()
	if got := r.status().Key; got != key.Public() || r.stopped != nil {
		r.Fatalf("the anchor's key is %s, want %s; its error is %v", got, key.Public(), r.stopped)
	}
}

// steal hands back a history of the old key's that goes on from the anchor's log, seats the thief, and claims a later roll call.
func (r *restart) steal() {
	log := anchor.NewLog(r.Genesis)
	log.Append(r.latest.Load().Log().Entries(0, remote.MaxPage))
	r.Write(log, log.Time(), anchor.Entry{Registration: new(r.Registration(7, 1e6, 0))})
	block := log.Child(log.Child(log.Checkpoint(), 1), 1)
	block.Height = 1e9
	r.Write(log, log.Time(), anchor.Entry{Proof: &block})
	r.Write(log, log.Time(), log.WithForkBlock(anchor.Entry{Renewal: true}))
	roll := r.roll()
	if log.HandedOverAt() > 0 {
		roll = anchor.NameRoll(r.ID, r.Anchor, anchor.RollNumber(roll)+1e6, 0)
	}
	path := remote.Holding{Len: log.Len(), Hash: log.Hash(), Roll: roll}.SignedBy(r.ID, r.Key(7)).Path()
	page := remote.PageToHandBack(log, r.length(), remote.MaxPage)
	claimed := &page.Newest.Proof
	claimed.Index = 1e9
	claimed.Signature = r.Anchor.Sign(claimed.Digest(r.ID))
	r.send(r.Context(), http.MethodPost, path, remote.CBORType, codec.Encode(page))
}

func (r *restart) finalizeWith(all ...*validator) chain.Header {
	r.Helper()
	r.poll(all...)
	block := r.offer(all[0].log, 0)
	r.keepPolling(3*time.Second, all...)
	r.wantCheckpoint(block)
	return block
}

func TestAThiefOfTheOldKeyMovesNeitherTheAnchorNorItsRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, backup, all := approvedKey(t)
		r.replaceKey(all...)
		roll := r.roll()
		r.steal()
		block := r.finalizeWith(all...)
		if r.end(); r.roll() != roll || r.latest.Load().Counts.OtherHistories > 0 {
			t.Error("the thief caused a roll call, or an alarm")
		}

		r = startHolding(t, r.Chain, backup.Clone())
		for r.stopped == nil && !r.isSigning() {
			r.keepPolling(time.Second, all[0])
			all = append(all[1:], all[0])
		}
		if r.end(); !errors.Is(r.stopped, authority.ErrNoSecret) {
			t.Fatalf("a restore with no secret ended with %v", r.stopped)
		}

		r = startHolding(t, r.Chain, backup, nextKey)
		for _, v := range all { // each speaks before it hands anything back
			r.steal()
			r.held = v.log
			r.post(v.number, remote.PageToHandBack(v.log, 0, 0))
		}
		r.keepPolling(20*time.Second, all...)
		r.signsAfter(0, true)
		r.wantCheckpoint(block)
		r.finalizeWith(all...)
	})
}

func TestARestoreThatLosesTheHandoverMakesItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, backup, all := approvedKey(t)
		r.replaceKey(all...)
		r.poll(all[0])
		seen := r.end().Keys().Handovers[0]

		r = startHolding(t, r.Chain, backup, nextKey)
		r.keepPolling(10*time.Second, all[1:]...)
		r.wantKey(nextKey)
		if r.wantLevel(all[0], 0); all[0].log.Keys().Handovers[0] != seen {
			t.Error("a wallet that saw the first hand-over would refuse the second")
		}
	})
}

// Only a third validator's word is missing for the block when the key changes.
func TestABlockWhoseNoticeSpansTheHandoverSurvivesARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, backup, all := approvedKey(t)
		block := r.offer(all[0].log, 0)
		r.poll(all[0], all[1])
		r.cfg.Keys.Add(nextKey)
		for r.status().Key != nextKey.Public() {
			time.Sleep(time.Second / 4)
			all[2].notice = nil
			r.poll(all[0], all[1], all[2])
		}
		for i := 0; r.status().Checkpoint.Height == 0; i++ {
			time.Sleep(time.Second / 4)
			v := all[2-i/3%3]
			held := v.log.Entries(0, remote.MaxPage)
			if r.poll(v); v.log.Checkpoint() == block { // nobody gets to read that it is final
				v.log = anchor.NewLog(r.Genesis)
				v.log.Append(held)
			}
		}
		r.end()

		r = startHolding(t, r.Chain, backup, nextKey)
		r.keepPolling(12*time.Second, all[0], all[1], all[3])
		r.wantCheckpoint(block)
	})
}

// The backup knows none of today's validators, and only a proof of the retired key names them.
func TestARestoreJustAfterAHandoverFindsTodaysSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, backup, founders := approvedKey(t)
		all := validatorsOf(r.Chain, 8)[4:]
		for i := range 4 {
			must.Get(r.register([]chain.Registration{r.Registration(4+i, 100, 0), r.Registration(i, 0, 0)}))
		}
		r.poll(founders...)
		block := r.offer(founders[0].log, 8)
		r.keepPolling(3*time.Second, append(founders, all...)...)
		r.cfg.Keys.Add(nextKey)
		r.proposeAndApprove(chain.Settings{"anchor_key": nextKey.Public().String()}, all)
		r.keepPolling(4*time.Second, all...)
		r.wantKey(nextKey)
		r.end()

		r = startHolding(t, r.Chain, backup, nextKey)
		r.keepPolling(time.Minute, all...)
		r.signsAfter(0, true)
		r.wantCheckpoint(block)
	})
}

func TestAnUndoingThatComesTooLateNamesNoRollCallByTheRetiredKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dir := anchortest.New(4, 8, time.Hour), disk.NewMemory()
		r := startHolding(t, c, dir, nextKey)
		r.keepPolling(4*time.Second, validatorsOf(c, 4)...)
		for _, key := range []chain.Signer{nextKey, c.Anchor} {
			r.enact(chain.Settings{"anchor_key": key.Public().String()}, time.Minute)
			time.Sleep(10 * time.Second)
		}
		r.saveAll(0, 1, 2, 3)
		time.Sleep(time.Minute)
		r.wantKey(nextKey)
		r.stop()
		if r = startHolding(t, c, dir, nextKey); !anchor.IsRollOf(r.roll(), r.ID, nextKey) {
			t.Error("no earlier group would take this roll call for a true one")
		}
	})
}
