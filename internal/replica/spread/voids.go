package spread

import "harbor.example/kestrel/chain"

// A slot is what rivals compete for.
type slot struct {
	from  chain.Key
	nonce uint64
}

// PlaceVoids moves each void that a part spells out to the place of the payment that it cancels in the part's runs.
// Its sender's earlier nonces then come before it, and the run's owner is not charged for waste. It is to be run off the loop.
func (w Work) PlaceVoids() {
	spelled, voids, moved := w.Servings[0], map[slot]int{}, map[int]bool{}
	for i := range spelled.Payments {
		if p := &spelled.Payments[i]; p.IsVoid() {
			voids[slot{p.From, p.Nonce}] = i
		}
	}
	if len(voids) == 0 {
		return
	}
	for _, run := range w.Servings[1:] {
		shared := true
		for i := range run.Payments {
			p := &run.Payments[i]
			void, cancelled := voids[slot{p.From, p.Nonce}]
			if !cancelled || p.IsVoid() {
				continue
			}
			if shared {
				run.Lot, shared = run.Clone(), false
			}
			run.Replace(i, spelled.Lot, void)
			moved[void] = true
		}
	}
	spelled.Lot = spelled.Only(func(i int) bool { return !moved[i] })
}
