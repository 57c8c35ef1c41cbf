package upkeep

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
)

func TestTheAnchoredStatePassesASnapshotsBlockToCopyTheHead(t *testing.T) {
	r := newRig(t)
	r.savedHead = r.made.Blocks[5].Tip
	if r.anchor(6, 0); r.known.Final().Height != 6 || !slices.Equal(r.snapshots, []chain.Height{6}) {
		t.Errorf("block %d is final, with snapshots at %v", r.known.Final().Height, r.snapshots)
	}
}

func TestASnapshotTakesThePlaceOfASavedHeadThatIsAnchored(t *testing.T) {
	r := newRig(t)
	r.savedHead, r.changes = r.made.Blocks[2].Tip, true
	for height, want := range []chain.Height{0, 0, 2} {
		if r.anchor(height, 0); r.newest != want {
			t.Errorf("at block %d the newest snapshot is of block %d", height, r.newest)
		}
	}
}

func TestASavedHeadThatAResetLeftAsideIsReplaced(t *testing.T) {
	for name, onChain := range map[string]bool{"on the chain": true, "left aside": false} {
		r := newRig(t)
		if r.savedHead = r.made.Blocks[blocks].Tip; !onChain {
			r.savedHead.ID[0]++
		}
		noting := fullStore{r, map[string]bool{}}
		r.m.cfg.Store, r.m.cfg.Freeze = noting, func(_ chain.BatchRef, done func(*store.View)) { done(new(store.View)) }
		r.anchor(3, 0)
		r.anchor(3, restingAfter)
		r.m.Step(Input{AtTip: true})
		if r.queue.Drain(); noting.tried["head"] == onChain {
			t.Errorf("with a saved head %s, it tried %v", name, noting.tried)
		}
	}
}

func TestAtAHighRateTheHeadIsSavedSoonerThanByTheClock(t *testing.T) {
	for payments, want := range map[uint32]bool{restartPayments / 2: true, 1000: false} {
		r := newRigOf(t, payments)
		r.anchor(3, 0)
		r.anchor(3, restingAfter)
		if r.m.headWeighed, r.m.headWeighedAt = r.clock.Now(), blocks-1; r.m.headIsDueForWeighing() != want {
			t.Errorf("after %d more payments, being due is %t", payments, !want)
		}
	}
}
