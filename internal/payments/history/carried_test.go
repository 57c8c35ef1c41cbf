package history_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func TestACarrysHeadersAreKeptForGood(t *testing.T) {
	c := historytest.New(2, 1_800_000_000_000)
	wanted := []chain.BatchHeader{c.Commit(c.Pay(0, 1, 5, 0)).Header, c.Commit(c.Pay(0, 1, 5, 1)).Header}
	c.Reset()
	c.Carry(1)
	c.Finalize(c.Head().Height)
	c.Carry(1)
	wanted = append(wanted, c.Commit().Header) // the anchor signs only this one
	c.Finalize(c.Head().Height)
	later := c.Commit().Header
	c.Finalize(c.Head().Height)
	c.Prune(c.Final)
	c.Restart()
	for _, want := range wanted {
		if got, _ := c.History.CarriedHeader(want.ID()); got != want {
			t.Errorf("batch %d: got %+v", want.Seq, got)
		}
	}
	if _, kept := c.History.CarriedHeader(later.ID()); kept {
		t.Error("it goes on keeping headers after the carry")
	}
}
