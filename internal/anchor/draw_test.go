package anchor_test

import (
	"fmt"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/openbug"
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

func TestOpenANodeWithNoneOfASpansHeadersGuessesOtherProposers(t *testing.T) {
	w := newWorld(t, 6, 8)
	w.register(0, 101)
	w.register(1, 102)
	blocks := []chain.Header{w.log.Checkpoint()}
	var wrong error
	for height := range uint64(anchor.DrawSpan - 1) {
		parent := w.log.Child(blocks[height], min(height, 2))
		blocks = append(blocks, parent)
		known, _ := w.log.Turns(parent, parent.Height+1, func(at chain.Height) (chain.Header, bool) { return blocks[at], true })
		guess, _ := w.log.Turns(parent, parent.Height+1, func(chain.Height) (chain.Header, bool) { return chain.Header{}, false })
		if guess[0] != known[0] {
			wrong = fmt.Errorf("it awaits another proposer at height %d", parent.Height+1)
		}
	}
	openbug.Expect(t, wrong)
}
