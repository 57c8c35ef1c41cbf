package startup

import (
	"cmp"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

func (r *rig) expectNeed(want anchor.Need) {
	r.t.Helper()
	r.Now = r.Now.Add(requestEvery)
	if got := r.step().Needs; len(got) > 1 || cmp.Or(got...) != want {
		r.t.Fatalf("it asks the anchor for %q, want %q", got, want)
	}
}

func TestFirstStartSavesABlankRecordThenAsksThenSigns(t *testing.T) {
	r := newRig(t, lost)
	r.unstarted, r.Marks, r.Fresh = true, lost, false
	r.expectNeed("")
	if !r.onDisk.Recovering {
		t.Fatal("it believed a log that may be old")
	}
	r.Fresh = true
	r.expectNeed("")
	if r.onDisk.Name.IsZero() || r.onDisk != (signer.Marks{Name: r.onDisk.Name}) {
		t.Fatalf("it saved %+v", r.onDisk)
	}
	r.Marks = r.onDisk
	r.expectNeed(anchor.NeedStart)
	r.answer(wire.Survey{Height: 10, Unconfirmed: true}, 1, 2, 3)
	r.expect(ready)
	r.unstarted = false
	r.expect(voting)
}

func TestAStartedKeyWithNoRecordAsksForAForkInstead(t *testing.T) {
	r := newRig(t, lost)
	r.answer(wire.Survey{Height: 10, Unconfirmed: true}, 1, 2, 3)
	r.expectNeed("")
	r.Now = r.Now.Add(time.Minute)
	r.expectNeed(anchor.NeedFork)
	r.expect(waiting)
	r.moveTo(11)
	r.expectNeed("")
}

// The anchor marks any key that its summary has forgotten, so the key may have signed up to the checkpoint.
func TestAnUnstartedKeySitsOutEveryAnchoredHeight(t *testing.T) {
	for signed, believed := range map[chain.Height]bool{0: true, 7: true, 8: false} {
		r := newRig(t, lost.WithFloor(0, signed))
		r.unstarted, r.Checkpoint = true, 7
		r.step()
		if r.onDisk.Recovering == believed || !r.SitsOut(0, 7) || r.SitsOut(0, 9) == believed {
			t.Errorf("having signed at height %d, it saved %+v", signed, r.onDisk)
		}
	}
}

func TestBlocksOnACarryThatNobodySuppliesAskForAFork(t *testing.T) {
	r := newRig(t, signer.Marks{})
	blocks := func(count int, want anchor.Need) {
		t.Helper()
		for range count {
			r.moveTo(r.Head.Height + 1)
			r.expectNeed(want)
		}
	}
	blocks(100, "")
	r.LacksBatch = true
	blocks(30, "")
	r.Now = r.Now.Add(time.Hour)
	blocks(5, "")
	r.Stored++
	blocks(54, "")
	blocks(5, anchor.NeedFork)
	r.LacksBatch = false
	blocks(1, "")
}

func TestOnlyADownloadThatStopsBringsAFork(t *testing.T) {
	for gap, want := range map[int]anchor.Need{1: "", 50: "", 1000: anchor.NeedFork} {
		r := newRig(t, signer.Marks{})
		r.LacksBatch = true
		for second := range 105 {
			r.moveTo(r.Head.Height + 1)
			r.Published = 1
			if r.Now = r.Now.Add(time.Second); second%gap == 0 {
				r.Stored++
			}
			r.step()
		}
		r.expectNeed(want)
	}
}

func TestAHaltOnACarryThatNobodySuppliesCountsOnlyWithAQuorum(t *testing.T) {
	r := newRig(t, signer.Marks{})
	r.LacksBatch = true
	status := wire.Message{Status: &wire.Status{Height: r.Head.Height, Voting: true}}
	r.pass(2*time.Minute, status, 1)
	r.expectNeed("")
	r.pass(40*time.Second, status, 1, 2)
	r.expectNeed("")
	r.pass(15*time.Second, status, 1, 2)
	r.expectNeed(anchor.NeedFork)
}

func TestARecordAboveAHaltedHeightAsksForAFork(t *testing.T) {
	for signed, want := range map[chain.Height]anchor.Need{11: "", 12: anchor.NeedFork} {
		r := newRig(t, signer.Marks{})
		r.Last = ballotAt(0, signed, chain.Prevote)
		r.answer(wire.Survey{Height: 10}, 1, 2, 3)
		r.expectNeed("")
		r.Now = r.Now.Add(time.Minute)
		r.expectNeed(want)
	}
}

func TestAnUnstartedKeyWhoseRecordStaysInDoubtStillAsksForItsStart(t *testing.T) {
	r := newRig(t, lost.WithFloor(0, 8))
	r.unstarted, r.Checkpoint = true, 7
	r.step()
	r.Marks = r.onDisk
	r.expectNeed(anchor.NeedStart)
}
