package anchor_test

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

func TestOnlyTheFirstMoveInASpanDrawsTheFirstTurnsAgain(t *testing.T) {
	w := newWorld(t, 6, 8)
	w.register(0, 101)
	w.register(1, 0)
	blocks := []chain.Header{w.log.Checkpoint()}
	for height := range uint64(anchor.DrawSpan) {
		blocks = append(blocks, w.log.Child(blocks[height], min(height, 2))) // blocks 2 and 3 move the cursor
	}
	all := func(height chain.Height) (chain.Header, bool) { return blocks[height], true }
	none := func(chain.Height) (chain.Header, bool) { return chain.Header{}, false }
	for _, parent := range blocks {
		height := parent.Height + 1
		want, held := w.log.Rota(0, parent.Cursor, height), parent.Cursor == 2 && parent.Height < anchor.DrawSpan
		for round, key := range w.log.Rota(0, 1, height)[:chain.Lap] {
			if held && key != w.Key(1).Public() {
				want[round] = key
			}
		}
		if got, sure := w.log.Turns(parent, height, all); !sure || !slices.Equal(got, want) {
			t.Errorf("height %d has the wrong turns; sure: %t", height, sure)
		}
		if guess, sure := w.log.Turns(parent, height, none); sure == held || !slices.Equal(guess[chain.Lap:], want[chain.Lap:]) {
			t.Errorf("height %d has the wrong later turns for a node with no blocks; sure: %t", height, sure)
		}
	}
}
