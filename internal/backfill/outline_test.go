package backfill

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

func TestAStretchFromPeersIsShortEnoughForASlowLink(t *testing.T) {
	for count, want := range map[uint32]int{0: 10, stretchPayments / 4: 2, 10 * stretchPayments: 1} {
		batches := map[uint64]chain.BatchHeader{}
		var entries []anchor.Entry
		for seq := uint64(1); seq <= 20; seq++ {
			if batches[seq] = (chain.BatchHeader{Count: count}); seq%2 == 0 {
				entries = append(entries, anchor.Entry{Proof: &chain.Header{Tip: chain.BatchRef{Seq: seq}}})
			}
		}
		if got := len(firstFew(entries, 0, batches)); got != want {
			t.Errorf("with batches of %d it takes %d proofs' worth, want %d", count, got, want)
		}
	}
}
