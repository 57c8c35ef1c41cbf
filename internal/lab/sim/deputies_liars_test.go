package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/cede"
)

// claimToBeQuickest has a node always offer to serve, and never cede.
func (n *node) claimToBeQuickest() {
	h := &n.process.replica.Height
	*h.Ceding = *cede.New(cede.Config{
		Clock: h.Clock, QuorumTrip: func() (time.Duration, bool) { return 0, true }, Takes: func(chain.Key) uint64 { return 0 },
	})
}

// A node without its link to a near liar is further from a quorum, so for that moment it is in the slower half.
func TestLiarsThatFlapTheirLinksLeaveHonestDeputies(t *testing.T) {
	t.Parallel()
	play(t, 1, withDeputies, func(w *world) {
		d, liars, quickest := w.beginDay(nil), w.nodes[:3], w.site(0)[1:]
		each(liars, (*node).claimToBeQuickest)
		w.severed = map[pair]bool{}
		flap := func(n *node) {
			for _, severed := range []bool{true, false} {
				w.severed[pairOf(liars[0], n)] = severed
				w.relink(n)
				w.commitBlocks(2)
			}
		}
		for range 5 {
			each(quickest, flap)
		}
		turns, first := w.watchFirstTurns(), w.model.head().Height+1
		for range 8 {
			each(quickest, flap)
		}
		hostile, all := 0, int(w.model.head().Height-first)+1
		for height := first; height <= w.model.head().Height; height++ {
			if slices.Contains(liars, turns.by[slot{0, height}]) {
				hostile++
			}
		}
		t.Logf("liars with 30%% of the stake had %d of %d first turns", hostile, all)
		w.expect(5*hostile <= 4*all, "liars had %d of %d first turns", hostile, all)
		d.crowd.stopped = true
	})
}
