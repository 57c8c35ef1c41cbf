package spec

import (
	"errors"
	"testing"
)

func TestAnAccountWithAPastMakesLastingOrdersOnceItHasMigrated(t *testing.T) {
	const second, count = 1000, 2
	payer := Wallet("devnet", 0)
	l := &Ledger{Order: []Hash{payer.Key()}, Accounts: map[Hash]Account{payer.Key(): {Balance: 100, Nonce: converted + count}}}
	order := func(id byte, cutover uint64) Envelope {
		return Envelope{Payer: payer.Key(), OrderID: Hash{id}, Since: second, Expiry: second, Cutover: cutover}
	}
	pay := func(id byte, cutover uint64) *Transaction {
		return SignSteps(order(id, cutover), payer, []Transfer{{To: payer.Key(), Amount: 1}})[0]
	}
	migrate := func(id byte, cutover, count uint64) *Transaction {
		return SignMigration(order(id, cutover), payer, Migration{Old: pay(1, 0).Key(), Count: count, Second: second})
	}
	for _, step := range []struct {
		name   string
		t      *Transaction
		enters bool
	}{
		{"an order that denies the past", pay(2, 0), false},
		{"an order before the migration", pay(2, Never), false},
		{"a migration at another count", migrate(3, Never, count-1), false},
		{"the migration", migrate(3, Never, count), true},
		{"a second migration", migrate(4, second, count), false},
		{"an order from before it", pay(2, 0), false},
		{"an order after it", pay(2, second), true},
	} {
		if _, err := l.Transact(Rules{FeeAccount: payer.Key()}, step.t, second, 0); (err == nil) != step.enters {
			t.Errorf("%s: %v", step.name, err)
		}
	}
	if err := l.Closes(pay(1, second)); !errors.Is(err, ErrOrderOver) {
		t.Errorf("the imported order: %v", err)
	}
}
