package spread

import (
	"testing"

	"harbor.example/kestrel/chain"
)

// draftInHaste has a node draft a final batch that names one run.
func draftInHaste(t *testing.T, body []byte) (*rig, *chain.Batch, Work) {
	t.Helper()
	streamer, r := newRigOf(proposer, maxBatch, equalStakes...), newEqualRig()
	streamer.show(2, body)
	streamer.confirm()
	r.show(2, body)
	r.takePart(t, streamer.lastPart())
	built := r.batchOf(1)
	r.propose(t, built, streamer.Streamer.Close())
	r.final, r.verified = built.Header.Ref(), 0
	return r, built, r.follow(nil)
}

func TestAFinalBatchIsDraftedWithNoCheckAndMustComeOutTheSame(t *testing.T) {
	r, built, w := draftInHaste(t, runOf(10, 5, 0))
	if entered := r.execute(w); len(entered) != 5 || r.verified != 0 || w.Only != built.Header.Ref() {
		t.Errorf("%d payments entered, %d were checked, and the draft may only make %v", len(entered), r.verified, w.Only)
	}
}

// The forgery is behind a gap, so that the draft skips it and still makes the final batch.
func TestAForgeryThatAHastyDraftSkipsNeverCountsAsChecked(t *testing.T) {
	forged := forgery(11)
	forged.Nonce = 1
	for _, checkedMeanwhile := range []bool{false, true} {
		r, built, w := draftInHaste(t, packed(pay(10, 0), forged, pay(12, 1)))
		if r.final = (chain.BatchRef{}); checkedMeanwhile {
			r.checkRuns()
		}
		r.execute(w)
		w.Done(nil, built, nil, 0)
		r.settle(built.Header)
		r.checkRuns()
		if len(r.Runs.live) != 1 || r.Runs.live[0].lot.Len() != 1 || r.Runs.live[0].lot.Payments[0] != pay(12, 1) {
			t.Errorf("checked meanwhile %t: the run does not have just its one sound payment left", checkedMeanwhile)
		}
	}
}
