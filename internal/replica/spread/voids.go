package spread

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A slot is what rivals compete for.
type slot struct {
	from  chain.Key
	nonce uint64
}

type spelledVoid struct {
	lot   *ledger.Lot
	index int
}

// PlaceVoids moves each void that has been spelled out to the place of the payment that it cancels in the part's runs.
// Its sender's earlier nonces then come before it, and the run's owner is not charged for waste. It is to be run off the loop.
func (w Work) PlaceVoids() {
	spelled, voids, moved := w.Servings[0].Lot, w.voids, map[spelledVoid]bool{}
	for i := range spelled.Payments {
		if p := &spelled.Payments[i]; p.IsVoid() && p.Kind() == chain.KindNonce {
			voids[slot{p.From, p.Nonce}] = spelledVoid{&spelled, i}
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
			run.Replace(i, *void.lot, void.index)
			moved[void] = true
		}
	}
	w.Servings[0].Lot = spelled.Only(func(i int) bool { return !moved[spelledVoid{&spelled, i}] })
}
