package pool

import (
	"runtime"
	"testing"

	"harbor.example/kestrel/chain"
)

// One sender's payments behind a gap reach their owner through other nodes, and are then posted to it too.
// In the control they are only posted.
func TestAPostOfWhatIsOwnedTakesNoMoreRoomThanANewOne(t *testing.T) {
	for name, handed := range map[string]bool{"control": false, "attack": true} {
		t.Run(name, func(t *testing.T) {
			r, junk := newRig(t, 1000), run(1, 1, 1000)
			if handed {
				r.hand(0, junk...)
			}
			for _, p := range junk {
				_ = r.post(0, p) // it may be refused
			}
			if err := r.post(0, pay(2, 0)); err != nil {
				t.Errorf("a wallet's next payment got %q: %+v", err, r.Stats())
			}
		})
	}
}

// A client that waits for a receipt is woken only when GivenUp rises.
func TestAPaymentThatIsKeptOnlyAsOwnerIsCountedWhenARivalEndsIt(t *testing.T) {
	r, behindGap := newRig(t, 1000), run(1, 1, 500)
	r.submit(0, behindGap...)
	r.hand(0, behindGap...)
	r.block(10_000)
	r.hand(10_000, rival(behindGap[0]))
	if reason, s := r.why(10_000, behindGap[0]), r.Stats(); (reason == chain.ReasonGivenUp) != (s.GivenUp > 0) {
		t.Errorf("the reason is %q, and %d are counted", reason, s.GivenUp)
	}
}

// A sender's even nonces come first and its odd ones later, all behind a gap, so each closes a gap between tickets of
// two ages. The bytes stand for the time, all of which is under the pool's lock. In the control they come in order.
func TestClosingManyGapsCostsNoCopyOfTheChainForEach(t *testing.T) {
	const count = 1 << 14
	for name, alternate := range map[string]bool{"control": false, "attack": true} {
		t.Run(name, func(t *testing.T) {
			r, halves := newRig(t, roomy), [2][]chain.Payment{}
			for i, p := range run(1, 1, count) {
				half := 2 * i / count
				if alternate {
					half = 1 - i%2
				}
				halves[half] = append(halves[half], p)
			}
			r.hand(0, halves[0]...)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			r.hand(1000, halves[1]...)
			runtime.ReadMemStats(&after)
			if each := (after.TotalAlloc - before.TotalAlloc) / (count / 2); each > 4096 {
				t.Errorf("each payment took %d bytes", each)
			}
		})
	}
}
