package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

func voidOf(p chain.Payment) chain.Payment {
	return chain.Payment{From: p.From, To: p.From, Nonce: p.Nonce, Expires: p.Expires}
}

func TestAProposersVoidTakesItsPaymentsPlaceInARun(t *testing.T) {
	voter, leader := newEqualRig(), newRigOf(proposer, maxBatch, equalStakes...)
	spread := []chain.Payment{pay(1, 0), pay(2, 0), pay(1, 1), pay(1, 2)}
	want := []chain.Payment{pay(1, 0), voidOf(pay(2, 0)), voidOf(pay(1, 1)), pay(1, 2)}
	voter.show(2, packed(spread...))
	leader.show(2, packed(spread...))
	leader.submit(t, want[1], want[2])
	voter.takePart(t, leader.lastPart())
	for _, r := range []*rig{voter, leader} {
		w := r.follow(nil)
		if got := r.execute(w); !slices.Equal(got, want) || w.Servings[1].Entered != len(want) {
			t.Errorf("the batch has %v, of which %d count for the run", got, w.Servings[1].Entered)
		}
		if !slices.Equal(r.Runs.live[0].lot.Payments, spread) {
			t.Error("the run itself has changed, so another proposer's draft would differ here")
		}
	}
}

func TestAProposerSpellsOutNoMoreVoidsThanVotersTake(t *testing.T) {
	voter, leader := newEqualRig(), newRigOf(proposer, maxBatch, equalStakes...)
	voter.show(2, runOf(0, 2*maxBatch, 0))
	leader.show(2, runOf(0, 2*maxBatch, 0))
	leader.confirm()
	for sender := range 2 * maxBatch {
		leader.submit(t, voidOf(pay(sender, 0)))
	}
	voter.takePart(t, leader.lastPart())
	got := voter.execute(voter.follow(nil))
	if len(got) != maxBatch || slices.ContainsFunc(got, func(p chain.Payment) bool { return !p.IsVoid() }) {
		t.Errorf("the batch has %d payments, or one that was cancelled", len(got))
	}
}

func TestNeitherAFailedRoundNorASecondCopyUsesUpTheRoomForVoids(t *testing.T) {
	for name, c := range map[string]struct{ limit, copied int }{"a failed round": {maxBatch / 2, 1}, "a copy": {maxBatch, maxBatch / 2}} {
		r := newRigOf(proposer, maxBatch, equalStakes...)
		for sender := range maxBatch {
			r.submit(t, voidOf(pay(sender, 0)))
		}
		var got []chain.Payment
		r.show(2, runOf(0, c.copied, 0))
		r.show(3, runOf(0, maxBatch, 0))
		r.confirm()
		r.checkRuns()
		for part := range 2 {
			r.Streamer.cut(Batch{Parent: r.state.Head().Tip, Time: r.Clock.Now(), Limit: c.limit}, r.planner, part == 1)()()
			w := r.follow(nil)
			got = append(got, r.execute(w)...)
			w.Done(nil, nil, nil)
		}
		if voids := len(slices.DeleteFunc(got, func(p chain.Payment) bool { return !p.IsVoid() })); voids != maxBatch {
			t.Errorf("after %s, the batch has %d voids of %d", name, voids, maxBatch)
		}
	}
}

func TestAProposerTakesNoOldOfferInALargeCancel(t *testing.T) {
	r := newRigOf(proposer, maxBatch, equalStakes...)
	for sender, age := range []time.Duration{3 * time.Second, 0} {
		if err := r.Tray.OnOffer(self, appendPayments(nil, []chain.Payment{pay(sender, 0)})); err != nil {
			t.Fatal(err)
		}
		r.Wait(age)
	}
	r.Owner.OnCancelling(self)
	r.lastPart()
	if got := r.execute(r.follow(nil)); !slices.Equal(got, []chain.Payment{pay(1, 0)}) {
		t.Errorf("the batch has %d payments, want only the fresh one", len(got))
	}
}

func TestAGuestThatSaysNothingMakesNobodyWaitForVoids(t *testing.T) {
	const validator, guest = 3, 99
	for silent, waits := range map[int]bool{validator: true, guest: false} {
		r := newRig(100, 100, 100, 100)
		r.Down(peerstest.Key(silent))
		r.Up(peerstest.Key(silent), false)
		if r.Owner.Spreads() == waits {
			t.Errorf("with no status from node %d, it spreads: %t", silent, waits)
		}
	}
}
