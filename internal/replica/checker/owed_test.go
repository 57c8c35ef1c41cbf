package checker

import (
	"errors"
	"testing"

	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/chainstate"
)

func TestAHastenedBatchHasItsHashesCheckedFirstAndItsSignaturesLater(t *testing.T) {
	for _, old := range []bool{false, true} {
		r := newRig()
		r.isOld, r.hasty = old, true
		sound, forged, wrong := r.batch(1, noForgery), r.batch(2, perBatch-1), spoiled(r.batch(3, noForgery))
		r.give(sound)
		r.give(forged)
		r.give(wrong)
		if r.finish(); r.verified != 0 || r.stage(sound) != chainstate.Checked || r.stage(forged) != chainstate.Checked || r.stage(wrong) != chainstate.Missing {
			t.Fatalf("old=%t: %d signatures were checked, and the stages are %d, %d and %d", old, r.verified, r.stage(sound), r.stage(forged), r.stage(wrong))
		}
		for r.Owes() && r.queue.Err() == nil {
			before := r.verified
			r.CheckOwed()
			if r.queue.Drain(); r.verified > before+lot {
				t.Errorf("old=%t: one job checked %d signatures", old, r.verified-before)
			}
		}
		if r.verified != 2*perBatch || !errors.Is(r.queue.Err(), ledger.ErrForged) {
			t.Errorf("old=%t: after %d signatures, the node stops with: %v", old, r.verified, r.queue.Err())
		}
	}
}

func TestALongCheckEndsOnceItsBatchIsHastened(t *testing.T) {
	r := newRig()
	whole := r.batch(1, noForgery)
	r.give(whole)
	r.queue.Drain()
	r.hasty = true
	if r.finish(); r.verified != 0 || r.stage(whole) != chainstate.Checked || !r.Owes() {
		t.Errorf("%d signatures were checked, the stage is %d, and owing is %t", r.verified, r.stage(whole), r.Owes())
	}
}
