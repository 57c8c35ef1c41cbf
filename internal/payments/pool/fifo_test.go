package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAFifoAgreesWithASlice(t *testing.T) {
	var list fifo
	var model []*entry
	dice := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		for range dice.IntN(1 << dice.IntN(14)) {
			model = append(model, &entry{})
			list.push(model[len(model)-1])
		}
		for left := dice.IntN(4); left > 0 && len(model) > 1; left-- {
			first := list.first()
			list.pop()
			taken := slices.Clone(list.peek(1 + dice.IntN(longestPiece)))
			for range taken {
				list.pop()
			}
			if first != model[0] || len(taken) == 0 || !slices.Equal(taken, model[1:][:len(taken)]) {
				t.Fatal("it gives other entries than the oldest")
			}
			model = model[1+len(taken):]
		}
		if list.len != len(model) {
			t.Fatalf("it counts %d of %d", list.len, len(model))
		}
	}
}
