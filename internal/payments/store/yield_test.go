package store_test

import (
	"errors"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/store"
)

func errorSays(err error, words string) bool {
	return err != nil && strings.Contains(err.Error(), words)
}

// yieldingBatch has a payment of 99 yield to a later one, which leaves its sender some amount. The fee is 1.
func yieldingBatch(left uint64) *chain.Batch {
	c := historytest.New(2, 1000)
	covered, later, parent := c.Pay(0, 1, 99, 0), c.Pay(0, 1, historytest.Balance-1-left, 1), c.Head().Tip
	alike := c.Commit(c.Pay(0, 1, 2*historytest.Balance, 0), later)
	return chain.NewBatch(c.ChainID, parent, c.Now, chain.AppendEntry(chain.AppendEntry(nil, &covered, chain.Failed), &later, chain.Paid), alike.Header.LedgerRoot)
}

func TestAPaymentYieldsOnlyOnceTheProtocolAllowsIt(t *testing.T) {
	voter, batch := historytest.New(2, 1000).Store, yieldingBatch(99)
	if err := voter.Add(batch); !errors.Is(err, store.ErrInvalid) || !errors.Is(err, store.ErrNotEnacted) {
		t.Errorf("before the switch: %v", err)
	}
	voter.AllowYielding(true)
	if err := voter.Add(batch); err != nil || len(voter.Yielded(batch.Header.Ref())) != 1 {
		t.Errorf("after the switch: %v", err)
	}
}

func TestNoPaymentYieldsToOneThatLeavesEnoughForIt(t *testing.T) {
	voter := historytest.New(2, 1000).Store
	voter.AllowYielding(true)
	if err := voter.Add(yieldingBatch(100)); !errors.Is(err, store.ErrInvalid) || !errorSays(err, "needed the money") {
		t.Errorf("a voter says: %v", err)
	}
}
