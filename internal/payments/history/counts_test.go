package history_test

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/tx"
)

func TestPaymentsAreCountedOnceThroughARestartAndAReset(t *testing.T) {
	c := historytest.New(4, 1_800_000_000_000)
	row := tx.Transfer{To: c.Wallets[3].Public(), Amount: 1}
	const blocks, each = 6, 1 + 2 + 1 + 1
	for i := range uint64(blocks) { // enough to finish some of the index's runs
		id, now := fmt.Sprint(i), c.Now.Seconds()
		c.Commit(c.Payer(0).Pay("one"+id, now, row).Handle(), c.Payer(0).Pay("two"+id, now, row, row).Handle(),
			c.Payer(1).Cancel(id, now).Handle(), c.Pay(2, 3, 1, i))
	}
	c.Finalize(1)
	for _, when := range []string{"at first", "after a restart"} {
		if got := c.History.PaymentsAbove(1); got != (blocks-1)*each {
			t.Errorf("%s, %d are unanchored", when, got)
		}
		c.Restart()
	}
	c.Reset()
	if resets := c.History.Incidents.Resets(); resets[0].Payments != (blocks-1)*each || c.History.Chain().Orphaned != resets[0].Payments {
		t.Errorf("the reset is %+v, and %d are orphaned", resets, c.History.Chain().Orphaned)
	}
}
