package sim

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

// rota returns the turns at a height, were all the registrations so far included.
// The fork must have opened, since nobody can know its draw before.
func (w *world) rota(fork chain.Fork, height chain.Height) chain.Rota {
	log := w.anchor.authority.Log()
	return log.Rota(fork, log.Registrations(), height)
}

// byFirstTurn lists the whole set in the order of its first turns at a height, and those with none last.
func (w *world) byFirstTurn(fork chain.Fork, height chain.Height) (keys []chain.Key) {
	turns := slices.Clone(w.rota(fork, height))
	for _, v := range w.members.latest().Members() {
		turns = append(turns, v.Key)
	}
	for _, key := range turns {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// onceSuited plays a script with the first seed whose draw suits it.
func onceSuited(t *testing.T, shape func(*plan), script func(*world) (suited bool)) {
	t.Helper()
	suited := false
	for seed := uint64(0); !suited; seed++ {
		if seed == 500 {
			t.Fatal("no seed suits the script")
		}
		once(t, seed, shape, func(w *world) { suited = script(w) })
	}
}
