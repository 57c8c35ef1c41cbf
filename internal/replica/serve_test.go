package replica

import (
	"math"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestAnAnswerOfCommitsFitsTheSmallestMessageLimit(t *testing.T) {
	for _, size := range []int{1, 150, 1024, 1025, 1900, chain.MaxSetSize} {
		cert := chain.Certificate{Signers: slices.Repeat([]uint16{math.MaxUint16}, size), Signatures: make([]chain.Signature, size)}
		answer := &wire.Message{Commits: slices.Repeat([]chain.Certificate{cert}, commitsPerAnswer(size))}
		if got := len(codec.Encode(answer)); len(answer.Commits) == 0 || got > mesh.MaxMessage(1) {
			t.Errorf("%d certificates of %d signers take %d bytes, and the limit is %d", len(answer.Commits), size, got, mesh.MaxMessage(1))
		}
	}
}
