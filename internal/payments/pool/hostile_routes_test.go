package pool

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

// A client posts eight rivals for each of some nonces behind a gap, at their owner, and then leaves. No fee is paid.
// In the control the node is not their owner.
func TestRivalsBeneathAnOwnedPaymentAreGivenUp(t *testing.T) {
	for name, owns := range map[string]bool{"control": false, "attack": true} {
		t.Run(name, func(t *testing.T) {
			r, now := newRig(t, DefaultLimit(2000)), chain.Time(0)
			second := func() {
				r.HandOver(now, ToOwners, roomy, &fourOwners{isSelf: owns})
				now += 1000
				r.block(now)
			}
			for sender := range 60 {
				for nonce := range uint64(mostReplaced / mostRivals) {
					for p := pay(sender, 1+nonce); p.Reference < mostRivals; p = rival(p) {
						_ = r.post(now, p) // it may be refused
					}
				}
				second()
			}
			for range 600 {
				second()
			}
			refused := 0
			for _, p := range run(1000, 0, 1000) {
				if r.post(now, p) != nil {
					refused++
				}
			}
			if refused > 0 {
				t.Errorf("ten minutes later, %d of a payroll's 1,000 are refused: %+v", refused, r.Stats())
			}
		})
	}
}

// A client that waits for a receipt is woken only when GivenUp rises.
func TestWhatAnOwnerGivesUpIsCounted(t *testing.T) {
	const limit = 1000
	r, behindGap := newRig(t, limit), run(1, 1, limit/2)
	r.submit(0, behindGap...)
	for sender := range limit {
		r.hand(0, pay(10+sender, 0)) // so that it is crowded as an owner too
	}
	r.hand(0, behindGap...)
	r.block(10_000)
	for sender := range 3 * limit / 4 {
		r.hand(10_000, pay(5000+sender, 1)) // these are nearer
	}
	r.block(20_000)
	givenUp := 0
	for _, p := range behindGap {
		if r.why(10_000, p) == chain.ReasonGivenUp {
			givenUp++
		}
	}
	if counted := int(r.Stats().GivenUp); givenUp == 0 || counted != givenUp {
		t.Errorf("%d receipts say given_up, and %d are counted", givenUp, counted)
	}
}

// A client leaves 100 payments far ahead, which never pay. In the control it doesn't.
func TestPaymentsThatNeverPayBuyNoPlaceInLine(t *testing.T) {
	for name, junk := range map[string]int{"control": 0, "attack": 100} {
		t.Run(name, func(t *testing.T) {
			r, jumped := newRig(t, roomy), 0
			r.hand(0, run(1, 1<<40, junk)...)
			for second := range 300 {
				now := chain.Time(1000 * (second + 1))
				r.hand(now, run(1000+second, 0, 20)...) // twice what the owner can spread
				mine := pay(1, r.nonces[key(1)])
				r.hand(now+1, mine)
				cut := r.cut(now+2, 10)
				if slices.Contains(cut, mine) && r.Stats().Ready > 0 && mine.Nonce == uint64(second) {
					jumped++
				}
				r.block(now+3, cut...)
				r.Recall(now+3, r.runs)
			}
			if jumped > 0 {
				t.Errorf("%d of its 300 payments went at once, ahead of all that waited", jumped)
			}
		})
	}
}
