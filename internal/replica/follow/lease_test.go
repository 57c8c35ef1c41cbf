package follow

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
)

func TestEachLeafAndNoOtherLeadsToABundlesRoot(t *testing.T) {
	var leaves []chain.Hash
	for size := range byte(20) {
		leaves = append(leaves, chain.Hash{size})
		b := newBundle(leaves)
		for i, leaf := range leaves {
			if climb(leaf, b.path(i)) != b.root() || climb(chain.Hash{99}, b.path(i)) == b.root() {
				t.Fatalf("the path of leaf %d of %d is wrong", i, len(leaves))
			}
		}
	}
}

func TestAFollowersAnswersHoldNoLongerThanItsLease(t *testing.T) {
	const span = 2 * time.Second
	clock := new(alarm.Alarm)
	tree := &Tree{cfg: Config{Clock: clock}, role: Follower, lease: lease{until: 10_000}}
	for _, c := range []struct {
		now  chain.Time
		want time.Duration
	}{{6_000, span}, {9_700, 300 * time.Millisecond}, {10_000, span}} { // by the last it says that it is cut off
		clock.Set(c.now)
		if got := tree.HoldsFor(span); got != c.want {
			t.Errorf("at %d its state holds for %s, want %s", c.now, got, c.want)
		}
	}
}
