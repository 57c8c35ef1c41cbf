package spread

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// A seat with a stake of 1 is a sender's first owner, and lets one of its 1,000 payments through in each block.
// The other owners would spread them all at once. In the control it lets none through.
func TestACheapSeatCannotKeepASenderByDripping(t *testing.T) {
	const count, seconds = 1000, 60
	for name, drip := range map[string]uint64{"control": 0, "attack": 1} {
		t.Run(name, func(t *testing.T) {
			r, cheap := newRigOf(self, 2000, append(slices.Clone(equalStakes), 1)...), peerstest.Key(len(equalStakes))
			sender := r.senderOf(cheap, 0)
			for nonce := range uint64(count) {
				r.submit(t, pay(sender, nonce))
			}
			for second := range seconds {
				for i := range 20 { // others set the usual wait
					r.submit(t, pay(1<<20+i, uint64(second)))
				}
				for _, v := range r.Set().Members() {
					if v.Key != self {
						r.Hear(v.Key, &wire.Status{Spreads: true})
					}
				}
				r.cfg.Pool.HandOver(r.Clock.Now(), pool.ToOwners, 0, r.Owner.newHands(true))
				if r.cfg.Pool.Stats().HandedAgain > 0 {
					return
				}
				r.nonces[pay(sender, 0).From] += drip
				for i := range 20 {
					r.nonces[pay(1<<20+i, 0).From]++
				}
				r.commitEmpty()
			}
			t.Errorf("after %d s of batches with room, %d payments are still with it alone", seconds, r.cfg.Pool.Stats().Posted)
		})
	}
}

// A guest hands an owner unsigned payments of other owners' senders, which cost it no check and earn no bar.
// Meanwhile an honest node hands it 200 payments in a second.
func TestAGuestsJunkBringsFewBeats(t *testing.T) {
	slow.Test(t)
	for name, isFlooded := range map[string]bool{"control": false, "attack": true} {
		t.Run(name, func(t *testing.T) {
			r, runs := newRigOf(self, 1<<19, equalStakes...), 0
			junk := slices.Repeat([]chain.Payment{forgery(r.senderOf(self, -1))}, r.cfg.checkAtMost()/2)
			sender := r.senderOf(self, 0)
			for nonce := range uint64(200) {
				r.hand(t, 2, pay(sender, nonce))
				if isFlooded {
					r.hand(t, 100, junk...)
				}
				for job := r.Owner.NextCheck(); job != nil; job = r.Owner.NextCheck() {
					job()()
				}
				if job := r.Owner.NextBeat(Round{}, func() Planner { return Planner{} }); job != nil && job()().ToAll != nil {
					runs++
				}
				r.Wait(5 * time.Millisecond)
			}
			most := len(beatLeads) + 1
			if isFlooded {
				most = len(beatLeads) + int(time.Second/pileGap)
			}
			if runs == 0 || runs > most {
				t.Errorf("it sent %d runs to every node in a second, which took %d of its credit", runs, r.Runs.credit.of(self).held)
			}
		})
	}
}
