package fallback

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
)

func TestAProposerNamesWholeOrphansAndFewerAfterAFailure(t *testing.T) {
	var s Sizes
	next := slices.Repeat([]pool.Orphan{{Lot: ledger.Lot{Payments: make([]chain.Payment, 1000)}}}, 10)
	expect := func(full, maxBatch, want int, when string) {
		t.Helper()
		if got := len(s.Nameable(next, full, maxBatch)); got != want {
			t.Errorf("%s it names %d orphans, want %d", when, got, want)
		}
	}
	expect(7500, 20_000, 8, "with room")
	expect(7500, 7500, 7, "at the ledger's limit")
	expect(500, 500, 0, "if one is too large")
	s.Note(8000, true, false)
	expect(7500, 20_000, 2, "after a failure")
	s.Note(2000, true, true)
	expect(7500, 20_000, 3, "after a success")
	if got := s.Whole(false); got != 2000 {
		t.Errorf("a body may have %d payments, though none has been sent", got)
	}
}
