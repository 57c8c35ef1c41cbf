package spread

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// A guest hands an owner piles of signed payments that pay no fee, or forges under a new key each time.
// Meanwhile an honest node hands it 200 payments in a second.
func TestPilesThatPayNoFeeBringFewBeats(t *testing.T) {
	const size = 125
	for name, spoil := range map[string]func(p *chain.Payment, pile, i uint64){
		"control":                 func(p *chain.Payment, _, _ uint64) { p.Nonce = 1 },
		"copies of one new":       func(p *chain.Payment, pile, _ uint64) { p.Nonce = 1 + pile },
		"all new":                 func(p *chain.Payment, pile, i uint64) { p.Nonce = 1 + 200*pile + i },
		"a chain of overdrafts":   func(p *chain.Payment, pile, i uint64) { p.Nonce, p.Amount = size*pile+i, 2*balance },
		"forgeries with new keys": func(p *chain.Payment, pile, i uint64) { p.Nonce, p.Signature[0] = size*pile+i, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			r, runs := newRigOf(self, 2000, equalStakes...), 0
			sender, guests := r.senderOf(self, 0), r.senderOf(self, 1)
			junk := make([]chain.Payment, size)
			for nonce := range uint64(200) {
				for i := range junk {
					junk[i] = pay(guests, 0)
					spoil(&junk[i], nonce, uint64(i))
				}
				r.hand(t, 2, pay(sender, nonce))
				r.hand(t, 100+int(nonce), junk...)
				for job := r.Owner.NextCheck(); job != nil; job = r.Owner.NextCheck() {
					job()()
				}
				if job := r.Owner.NextBeat(Round{}, func() Planner { return Planner{} }); job != nil && job()().ToAll != nil {
					runs++
				}
				r.Wait(5 * time.Millisecond)
			}
			if taken := r.cfg.Pool.Stats().Waiting; name == "forgeries with new keys" && taken < 199 {
				t.Errorf("it took only %d of the honest node's payments", taken)
			}
			most := len(beatLeads) + int(time.Second/pileGap)
			if name == "a chain of overdrafts" {
				most += 4 // its ration lets the first few piles through
			}
			if runs == 0 || runs > most {
				t.Errorf("it sent %d runs to every node in a second", runs)
			}
		})
	}
}
