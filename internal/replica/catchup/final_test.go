package catchup

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func TestOnlyAValidatorHastensAndOnlyThroughFinalBatchesBelowTheHead(t *testing.T) {
	rival := func(r *rig) anchored {
		return append(anchored(r.Blocks[:6:6]), chain.Header{Height: 6, Tip: chain.BatchRef{ID: chain.Hash{1}, Seq: 6}})
	}
	for name, c := range map[string]struct {
		log     func(*rig) anchored
		votes   bool
		through int
	}{
		"some are final":           {func(r *rig) anchored { return r.Blocks[:7] }, true, 6},
		"none is":                  {func(r *rig) anchored { return r.Blocks[:1] }, true, 0},
		"later ones are too":       {func(r *rig) anchored { return r.Blocks[:20] }, true, 9},
		"another chain's are":      {rival, true, 0},
		"the node is no validator": {func(r *rig) anchored { return r.Blocks[:7] }, false, 0},
	} {
		r := newRig(10, 4)
		r.Anchor, r.goal.Votes = c.log(r), c.votes
		r.Step(r.goal)
		for seq := 1; seq <= 10; seq++ {
			if hastens := r.Hastens(r.Batches[seq].Ref()); hastens != (seq <= c.through) {
				t.Errorf("%s: for batch %d it says %t", name, seq, hastens)
			}
		}
		if r.Hastens(chain.BatchRef{ID: chain.Hash{1}, Seq: 3}) || r.InHaste() != (c.through > 0) {
			t.Errorf("%s: it hastens a rival of a final batch, or errs on the next", name)
		}
		if r.MayOwe = func(uint64) bool { return false }; r.Hastens(r.Batches[1].Ref()) || r.InHaste() {
			t.Errorf("%s: it hastens a batch that the next start would not check", name)
		}
	}
}
