package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

// checkBooks counts the queue afresh, and looks for each client's payment in the lists that hand it on.
func (r *rig) checkBooks() {
	r.t.Helper()
	listed := map[*entry]int{}
	for _, route := range r.handovers.routes.all {
		for _, e := range slices.Concat(route.entries.pieces...) {
			listed[e]++
		}
	}
	for _, e := range r.handovers.unparked {
		listed[e]++
	}
	for _, o := range r.handovers.offered {
		if !o.isStale() && o.stop < 0 {
			listed[o.entry]++
		}
	}
	var counted Stats
	ownedAside := 0
	for _, s := range r.all {
		gap := s.account.Nonce
		for s.at(gap) != nil {
			gap++
		}
		if s.gap != gap || uint64(len(s.tickets)) != gap-s.unsent {
			r.t.Fatalf("nonces %d to %d have the tickets %v, and the gap is said to be %d", s.unsent, gap, s.tickets, s.gap)
		}
		for top := range s.waiting.between(0, noNonce) {
			if top.parked && s.parked {
				listed[top]++
			}
			if places := listed[top]; places > 1 || (places == 0 && (top.posted || top.beneath != nil)) {
				r.t.Fatalf("nonce %d is in %d lists", top.Nonce, places)
			}
			for e := top; e != nil; e = e.beneath {
				counted.Waiting++
				if r.Holds(&e.Payment, e.id) != e.posted {
					r.t.Fatalf("Holds is wrong about nonce %d", e.Nonce)
				}
				if e.aside {
					counted.Aside++
					if e.owned {
						ownedAside++
					}
					continue
				}
				if e.posted {
					counted.Posted++
				}
				if e.owned {
					counted.Owned++
				}
			}
		}
	}
	if s := r.Stats(); s.Waiting != counted.Waiting || s.Posted != counted.Posted || s.Owned != counted.Owned || s.Aside != counted.Aside || r.ownedAside != ownedAside {
		r.t.Fatalf("it says %+v, and holds %+v", s, counted)
	}
}

// Owners come and go, the queue is crowded, rivals come both ways, and resets take nonces back.
func TestTheBooksBalanceThroughFailoverAndResets(t *testing.T) {
	const senders = 8
	for seed := range uint64(30) {
		dice, r, now := rand.New(rand.NewPCG(seed, 1)), newRig(t, 60), chain.Time(0)
		draw := func() chain.Payment {
			from := dice.IntN(senders)
			p := pay(from, r.nonces[key(from)]+dice.Uint64N(20))
			p.Reference, p.Expires = dice.Uint64N(3), now.Seconds()+1+dice.Uint64N(30)
			if dice.IntN(8) == 0 {
				return void(p)
			}
			return p
		}
		for range 200 {
			now += 500
			for range 6 {
				_ = r.post(now, draw()) // it may be refused
				r.hand(now, draw())
			}
			r.goneOwners[dice.IntN(4)], r.behind = dice.IntN(3) == 0, dice.IntN(2) == 0
			r.HandOver(now, WayOf(dice.IntN(4) > 0), roomy, &fourOwners{gone: r.goneOwners, isSelf: dice.IntN(3) == 0})
			r.Tell(now, 10, 10, &fourOwners{})
			r.checkBooks()
			r.cut(now, dice.IntN(5))
			r.Recall(now, r.runs-1)
			r.nonces[key(dice.IntN(senders))] += dice.Uint64N(4)
			r.nonces[key(dice.IntN(10*senders))] /= 2
			r.block(now)
			r.checkBooks()
		}
		if s := r.Stats(); s.GivenUp == 0 || s.HandedAgain == 0 {
			t.Fatalf("seed %d was too gentle: %+v", seed, s)
		}
		r.block(now + 60_000)
		r.handOver(now+60_000, true)
		if routes := r.handovers.routes; r.Stats().Waiting+len(routes.all)+len(routes.byName) > 0 {
			t.Fatalf("seed %d leaves %d routes and %+v", seed, len(routes.all), r.Stats())
		}
	}
}
