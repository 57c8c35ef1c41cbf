package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// Each of a guest's piles is one new, signed payment behind a gap, many times over. No fee is paid.
// Meanwhile an honest node hands the owner 200 payments in a second. In the control the piles are of the same payment.
func TestAPileOfOneNewPaymentBringsFewBeats(t *testing.T) {
	for name, step := range map[string]uint64{"control": 0, "attack": 1} {
		t.Run(name, func(t *testing.T) {
			r, runs := newRigOf(self, 1<<19, equalStakes...), 0
			sender, guests := r.senderOf(self, 0), r.senderOf(self, 1)
			for nonce := range uint64(200) {
				r.hand(t, 2, pay(sender, nonce))
				r.hand(t, 100, slices.Repeat([]chain.Payment{pay(guests, 1+step*nonce)}, r.cfg.checkAtMost()/2)...)
				for job := r.Owner.NextCheck(); job != nil; job = r.Owner.NextCheck() {
					job()()
				}
				if job := r.Owner.NextBeat(func() Planner { return Planner{} }); job != nil && job()().ToAll != nil {
					runs++
				}
				r.Wait(5 * time.Millisecond)
			}
			if runs == 0 || runs > len(beatLeads)+int(time.Second/freeBeatGap) {
				t.Errorf("it sent %d runs to every node in a second", runs)
			}
		})
	}
}
