package startup

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

func TestARecoveredRecordIsListedBeforeItSignsOrVouches(t *testing.T) {
	r := newRig(t, lost)
	r.listed = chain.Hash{7}
	r.step()
	r.Marks = r.onDisk
	r.expectNeed("") // with no links, it may be a second process
	r.answer(wire.Survey{Height: 10}, 1, 2, 3)
	r.moveTo(11)
	if r.expect(ready); r.vouches() {
		t.Fatal("it vouches for a record that is not listed")
	}
	r.Marks = r.onDisk
	r.expectNeed(anchor.NeedStart)
	r.listed = r.onDisk.Name
	r.expect(voting)
}

func TestARunningNodeWhoseRecordIsReplacedSitsOutThePresentFork(t *testing.T) {
	own := chain.Hash{7}
	r := newRig(t, signer.Marks{Name: own})
	r.listed, r.Fork, r.NewFork = own, 1, true
	r.moveTo(10)
	r.answer(wire.Survey{Fork: 1, Height: 10}, 1, 2, 3)
	r.expect(voting)
	r.listed = chain.Hash{8}
	r.moveTo(20)
	if r.step(); !r.onDisk.Recovering || r.onDisk.Name == own {
		t.Fatalf("it saved %+v", r.onDisk)
	}
	r.listed = r.onDisk.Name
	if r.step(); r.State().Voting {
		t.Fatal("it votes where the other machine may have")
	}
	r.Fork = 2
	r.answer(wire.Survey{Fork: 2, Height: 20, Unconfirmed: true, SavedStart: &r.listed}, 1, 2)
	if r.step(); !r.State().Voting {
		t.Fatal("a later fork did not free it")
	}
}
