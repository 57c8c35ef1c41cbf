package spread

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// A guest hands an owner piles of signed payments behind a gap, so no fee is paid.
// Meanwhile an honest node hands it 200 payments in a second.
func TestPilesBehindAGapBringFewBeats(t *testing.T) {
	for name, nonceOf := range map[string]func(pile, i uint64) uint64{
		"control":           func(_, _ uint64) uint64 { return 1 },
		"copies of one new": func(pile, _ uint64) uint64 { return 1 + pile },
		"all new":           func(pile, i uint64) uint64 { return 1 + 200*pile + i },
	} {
		t.Run(name, func(t *testing.T) {
			r, runs := newRigOf(self, 2000, equalStakes...), 0
			sender, guests := r.senderOf(self, 0), r.senderOf(self, 1)
			junk := make([]chain.Payment, r.cfg.checkAtMost()/2)
			for nonce := range uint64(200) {
				for i := range junk {
					junk[i] = pay(guests, nonceOf(nonce, uint64(i)))
				}
				r.hand(t, 2, pay(sender, nonce))
				r.hand(t, 100, junk...)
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
