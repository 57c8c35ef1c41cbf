package server

import (
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// A copy is started while the anchor still runs. The validators answer its roll call, and go back to the first before
// they have read anything of the second. Had their word counted there, the second could reset past a final block.
func TestValidatorsThatAnsweredALaterRollCallCountForNoEarlierGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, dir, all := running(t, 1)
		block := first.offer(all[0].log, 0)
		time.Sleep(time.Second)
		second, was := startOn(t, first.Chain, dir.Clone(), nil), first.roll()
		for _, v := range all[:4] {
			h := remote.Holding{Len: v.log.Len(), Hash: v.log.Hash(), Noted: block.Height, Roll: second.roll()}
			first.get(h.SignedBy(first.ID, first.Key(v.number)).Path())
		}
		first.wantCheckpoint(first.Genesis.Header())
		if first.isSigning() || !anchor.RollOutranks(first.roll(), second.roll()) || first.roll() == was {
			t.Fatal("the first anchor holds no later roll call")
		}
		// The copy was a mistake, and is stopped.
		second.end()
		first.keepPolling(5*time.Second, all...)
		first.signsAfter(0, true)
	})
}

func TestOnlyTheAnchorCanNameALaterRollCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := running(t, 1)
		later := anchor.RollNumber(r.roll()) + 1
		for _, forged := range []chain.Hash{anchor.NameRoll(r.ID, r.Key(0), later, 0), anchor.NameRoll(chain.Hash{1}, r.Anchor, later, 0), {0xff}} {
			r.get(remote.Holding{Len: all[0].log.Len(), Hash: all[0].log.Hash(), Roll: forged}.SignedBy(r.ID, r.Key(0)).Path())
		}
		r.signsAfter(0, true)
	})
}

// The anchor's clock ran a day ahead at its last roll call, and it is then restored from an earlier backup.
func TestARollCallOutranksAllThatValidatorsHaveAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		r.end()
		r = startOn(t, r.Chain, dir, nil)
		ahead := anchor.NameRoll(r.ID, r.Anchor, uint64(chain.TimeOf(time.Now().Add(24*time.Hour))), 0)
		r.get(remote.Holding{Len: all[0].log.Len(), Hash: all[0].log.Hash(), Roll: ahead}.SignedBy(r.ID, r.Key(0)).Path())
		r.keepPolling(5*time.Second, all...)
		if r.signsAfter(0, true); !anchor.RollOutranks(r.roll(), ahead) {
			t.Error("it signs under an earlier roll call")
		}
	})
}
