package load

import (
	"slices"
	"testing"
	"time"
)

func TestPaymentsAreTheSameWhetherAddressesAreListedOrDerived(t *testing.T) {
	record := &Record{Start: time.Unix(1.8e9, 0),
		Plan: Plan{Seed: 1, Family: "any", Wallets: 5000, Balance: 1e12, Orders: 50, Phases: []Phase{{Rate: 1000, NewAccounts: 5}}}}
	shopper, purse := newShopper(&record.Plan), newPurse(record)
	var numbers []uint32
	var orders []order
	for i := range 1500 {
		numbers, orders = append(numbers, uint32(i)), append(orders, shopper.next(i))
	}
	listed := purse.sign(numbers, orders)
	purse.addresses.listed = nil
	if !slices.Equal(listed, purse.sign(numbers, orders)) {
		t.Fatal("they differ")
	}
}
