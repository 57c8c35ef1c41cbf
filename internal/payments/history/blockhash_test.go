package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
)

func hashAt(height chain.Height) (hash chain.Hash) {
	binary.BigEndian.PutUint64(hash[:], uint64(height))
	return hash
}

func withBlocks(base, top chain.Height) *History {
	h := new(History)
	for h.line.base = base; base <= top; base++ {
		h.line.blocks = append(h.line.blocks, block{hash: hashAt(base)})
	}
	return h
}

func TestEveryKeptBlockIsFoundByItsHash(t *testing.T) {
	for _, base := range []chain.Height{0, 7, 1808} {
		h := withBlocks(base, 10_000)
		for _, height := range []chain.Height{base + 1, 1809, 5904, 5905, 10_000} {
			if got, err := h.HeightOf(hashAt(height)); got != height {
				t.Errorf("above %d, block %d was found at %d: %v", base, height, got, err)
			}
		}
		if _, err := h.HeightOf(hashAt(base)); !errors.Is(err, ErrUnknown) {
			t.Errorf("the base, which is not served, gave %v", err)
		}
	}
}

func BenchmarkUnknownBlockHash(b *testing.B) {
	for _, blocks := range []chain.Height{4000, 1_000_000} {
		h := withBlocks(0, blocks)
		b.Run(fmt.Sprint(blocks), func(b *testing.B) {
			for b.Loop() {
				_, _ = h.HeightOf(chain.Hash{0xff})
			}
		})
	}
}
