package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

// lotForgedAt returns three payments, of which those at some indexes were changed after signing.
func lotForgedAt(forged ...int) ledger.Lot {
	payments := make([]chain.Payment, 3)
	for i := range payments {
		payments[i].Sign(chain.Hash{}, keys.TestWallet("signatures", i))
		if slices.Contains(forged, i) {
			payments[i].Amount++
		}
	}
	return ledger.NewLot(chain.Hash{}, payments, nil)
}

func TestAForgeryIsFoundInItsOwnGroup(t *testing.T) {
	batch := &chain.Batch{}
	for _, p := range lotForgedAt(0, 2).Payments {
		batch.Body = chain.AppendEntry(batch.Body, &p, chain.Paid)
	}
	var all ledger.Signatures
	all.AddLot(lotForgedAt(2))
	all.AddLot(ledger.Lot{})
	all.AddSome(lotForgedAt(0, 1), []int{1, 2})
	if err := errors.Join(all.AddBatch(chain.Hash{}, batch), all.AddBatch(chain.Hash{}, batch)); err != nil {
		t.Fatal(err)
	}
	want := []ledger.Forgery{{Group: 0, Index: 2}, {Group: 2, Index: 0}, {Group: 3, Index: 0}, {Group: 3, Index: 2}, {Group: 4, Index: 0}, {Group: 4, Index: 2}}
	if got := all.Forged(keys.Verifier{}); !slices.Equal(got, want) {
		t.Errorf("found %v", got)
	}
	first, rest := all.Cut(2)
	if first.Check(keys.Verifier{}) != nil || !errors.Is(rest.Check(keys.Verifier{}), ledger.ErrForged) || rest.Len() != all.Len()-2 {
		t.Error("a cut lost or moved a signature")
	}
}

func TestOnlyForgedPaymentsAreDropped(t *testing.T) {
	for range 2 { // the second check may reuse the first one's memory
		lots := []ledger.Lot{lotForgedAt(), lotForgedAt(0, 2), {}, lotForgedAt(1)}
		kept := lots[1].IDs[1]
		faulty := ledger.DropForged(keys.Verifier{}, lots)
		if !slices.Equal(faulty, []int{1, 3}) || lots[0].Len() != 3 || !slices.Equal(lots[1].IDs, []chain.Hash{kept}) || lots[3].Len() != 2 {
			t.Errorf("lots %v were faulty, and left %v", faulty, lots)
		}
	}
}
