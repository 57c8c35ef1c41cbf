package pool

import (
	"bytes"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// spoilRun has an overdraft oust the first of a run's payments while the ration is spent.
func (r *rig) spoilRun(t *testing.T, spread []chain.Payment) {
	t.Helper()
	r.hand(0, spread...)
	expect(t, r.cut(0, roomy), spread...)
	newer := spread[0]
	newer.Amount, r.cuts.saved.overdrafts = 2*plenty, 0
	r.hand(0, newer)
	if got := r.StandIns(0)[r.runs]; len(got.Payments) > 0 || !bytes.Equal(got.Withheld, newer.Append(nil)) {
		t.Fatalf("its stand-ins are %+v", got)
	}
}

func TestASpoiledRunCostsItsSenderARation(t *testing.T) {
	r, spread := newRig(t, roomy), run(1, 0, 3)
	r.spoilRun(t, spread)
	r.Recall(0, r.runs)
	spread[0] = rival(spread[0])
	r.hand(0, spread[0])
	expect(t, r.cut(0, roomy))
	expect(t, r.cut(chain.Time(0).Add(time.Second), roomy), spread...)
}

func TestASpoiledChainMakesItsOwnerWary(t *testing.T) {
	for length, want := range map[int]int{leastAhead: 100, leastAhead + 1: leastAhead} {
		r := newRig(t, roomy)
		r.spoilRun(t, run(1, 0, length))
		r.hand(0, run(2, 0, 100)...)
		if got := len(r.cut(0, roomy)); got != want {
			t.Errorf("after a chain of %d, another sender has %d in a run, want %d", length, got, want)
		}
	}
}
