package spread

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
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
