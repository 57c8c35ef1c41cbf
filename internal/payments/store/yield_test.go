package store_test

import (
	"errors"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
)

// yieldingBatch asks a payment of 99 to yield to a later one, which leaves its sender some amount. The fee is 1.
func yieldingBatch(left uint64) *chain.Batch {
	c := historytest.New(2, 1000)
	payments := []chain.Payment{c.Pay(0, 1, 99, 0), c.Pay(0, 1, historytest.Balance-1-left, 1)}
	return must.Get(c.Store.BuildFrom(c.Head().Tip, c.Now, 2, map[chain.Signature]bool{payments[0].Signature: true},
		&store.Serving{Lot: ledger.NewLot(c.ChainID, payments, nil)}))
}

func TestAPaymentYieldsOnlyOnceTheProtocolAllowsIt(t *testing.T) {
	voter, batch := historytest.New(2, 1000).Store, yieldingBatch(99)
	if err := voter.Add(batch); !errors.Is(err, store.ErrInvalid) || !errors.Is(err, store.ErrNotEnacted) {
		t.Errorf("before the switch: %v", err)
	}
	voter.AllowYielding(true)
	if err := voter.Add(batch); err != nil || batch.Paid(0) || !batch.Paid(1) || len(voter.Yielded(batch.Header.Ref())) != 1 {
		t.Errorf("after the switch: %v, with the results %d and %d", err, batch.Result(0), batch.Result(1))
	}
}

func TestNoPaymentYieldsToOneThatLeavesEnoughForIt(t *testing.T) {
	batch := yieldingBatch(100)
	if !batch.Paid(0) || !batch.Paid(1) {
		t.Fatal("the proposer had it yield")
	}
	batch.Body[chain.PaymentSize] = byte(chain.Failed)
	voter := historytest.New(2, 1000).Store
	voter.AllowYielding(true)
	if err := voter.Add(batch); !errors.Is(err, store.ErrInvalid) || !strings.Contains(err.Error(), "needed the money") {
		t.Errorf("a voter says: %v", err)
	}
}
