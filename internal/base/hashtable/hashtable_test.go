package hashtable

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func TestItAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	const keys = 3000
	dice, table, model := rand.New(rand.NewPCG(1, 2)), New(func(v *int) int { return *v }), map[int]*int{}
	for _, putPercent := range []int{90, 50, 0, 30, 0} {
		for range 20 * keys {
			key := dice.IntN(keys)
			if table.Get(key) != model[key] || table.Len() != len(model) {
				t.Fatalf("key %d has %v among %d, want %v among %d", key, table.Get(key), table.Len(), model[key], len(model))
			}
			table.Remove(table.Hash(key), &key) // which is another value than the key's
			switch {
			case dice.IntN(100) < putPercent:
				table.Put(&key)
				model[key] = &key
			case key%2 == 0:
				table.Remove(table.Hash(key), model[key])
				delete(model, key)
			default:
				table.Delete(key)
				delete(model, key)
			}
		}
		table.Warm(keys, func(i int) Hash { return table.Hash(i) })
		if all := slices.Collect(table.All()); len(all) != len(model) || slices.ContainsFunc(all, func(v *int) bool { return model[*v] != v }) {
			t.Fatalf("it lists %d values, which are not the model's %d", len(all), len(model))
		}
	}
	if len(table.slots) > leastSlots*sparsest {
		t.Errorf("%d values keep %d slots", table.Len(), len(table.slots))
	}
}

func TestWarmingNeedsNoLock(t *testing.T) {
	const keys = 20 * cachedSlots
	table := New(func(v *int) int { return *v })
	for key := range cachedSlots {
		table.Put(&key)
	}
	var warmer sync.WaitGroup
	warmer.Go(func() {
		for range 20 {
			table.Warm(keys, func(i int) Hash { return table.Hash(i) })
		}
	})
	for key := range keys {
		table.Put(&key)
		table.Delete(key / 2)
	}
	if warmer.Wait(); table.Len() != keys/2 {
		t.Errorf("it has %d values, want %d", table.Len(), keys/2)
	}
}
