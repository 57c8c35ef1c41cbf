package chain

import "testing"

func TestSpareEntriesAndTransfersAreNoPayments(t *testing.T) {
	rules := LedgerRules{Fee: 3}
	spare, transfer := &Payment{Nonce: SpareNonce(SpareOwed, 1<<SpareNumberBits|7)}, &Payment{Nonce: TransferNonce(1<<64 - 1)}
	if kind, number := spare.Spare(); kind != SpareOwed || number != 7 || spare.Kind().Credits() || spare.IsTransfer() {
		t.Errorf("the spare entry reads as %d, %d", kind, number)
	}
	if kind, _ := transfer.Spare(); kind != NotSpare || !transfer.IsTransfer() || !transfer.Kind().Credits() {
		t.Error("the transfer is not one")
	}
	for _, p := range []*Payment{spare, transfer} {
		if p.Signed() || p.CheckForm() == nil || p.Kind().NamesOrder() || rules.ChargeOf(p, Paid) != 0 {
			t.Errorf("an entry of the kind %s passes for a payment", p.Kind())
		}
	}
	if new(Movement{Kind: MovementDeposit, ID: "a"}.Entry(5)).IsTransfer() {
		t.Error("a deposit passes for a transfer")
	}
}
