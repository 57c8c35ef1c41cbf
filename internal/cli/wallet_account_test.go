package cli

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

func TestAHistoryDoesNotCallARevertedPaymentUnpaid(t *testing.T) {
	payment := &chain.Payment{From: chain.Key{1}, To: chain.Key{2}, Amount: 700}
	for status, want := range map[chain.Status]string{
		chain.StatusFinal: "-700", chain.StatusCommitted: "-700",
		chain.StatusFailed: "700 unpaid", chain.StatusDropped: "700 unpaid",
		chain.StatusReverted: "700 may still pay",
	} {
		row := client.Outcome{Payment: payment}
		row.Receipt.Status = status
		if got, _ := historyCells(payment.From, row); got != want {
			t.Errorf("a %s payment shows as %q, want %q", status, got, want)
		}
	}
}
