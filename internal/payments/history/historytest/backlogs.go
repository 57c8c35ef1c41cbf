package historytest

import (
	"encoding/binary"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// Transfer signs a lasting order of one transfer to wallet 1.
func (c *Chain) Transfer(from int, id string, amount uint64) chain.Payment {
	return c.Payer(from).Pay(id, c.Now.Seconds(), tx.Transfer{To: c.Wallets[1].Public(), Amount: amount}).Handle()
}

// A Backlog is one shape of many waiting payments. Plain ones are left unsigned.
type Backlog struct {
	Name string
	// Least are more than a sweep visits for one block.
	Least int
	// Make returns those that wait, and Paying others like them that enter in their order.
	Make   func(c *Chain, count int) []chain.Payment
	Paying func(c *Chain, first, count int) []chain.Payment
}

// Backlogs returns each kind of payment, payable and not. The orders and transactions are all of wallet 2.
func Backlogs() (all []Backlog) {
	for _, kind := range []struct {
		name  string
		least int
		one   func(c *Chain, number int, amount uint64, pays bool) chain.Payment
	}{
		{"plain payments", 9000, func(c *Chain, number int, amount uint64, pays bool) chain.Payment {
			if pays {
				return c.Pay(2, 1, amount, uint64(number))
			}
			p := chain.Payment{To: c.Wallets[1].Public(), Amount: amount, Expires: c.Now.Seconds() + 60}
			binary.BigEndian.PutUint64(p.From[:], uint64(number))
			return p
		}},
		{"orders", 9000, func(c *Chain, number int, amount uint64, pays bool) chain.Payment {
			return c.Order(2, "", fmt.Sprint(pays, number)).Pay(c.Wallets[1].Public(), amount, 0, c.Now.Seconds())
		}},
		{"transactions", 300, func(c *Chain, number int, amount uint64, pays bool) chain.Payment {
			return c.Transfer(2, fmt.Sprint(pays, number), amount)
		}},
	} {
		many := func(c *Chain, first, count int, amount uint64, pays bool) (payments []chain.Payment) {
			for number := first; number < first+count; number++ {
				payments = append(payments, kind.one(c, number, amount, pays))
			}
			return payments
		}
		for _, amount := range []uint64{1, 2 * Balance} {
			all = append(all, Backlog{
				Name: fmt.Sprintf("%s of %d", kind.name, amount), Least: kind.least,
				Make:   func(c *Chain, count int) []chain.Payment { return many(c, 0, count, amount, false) },
				Paying: func(c *Chain, first, count int) []chain.Payment { return many(c, first, count, 1, true) },
			})
		}
	}
	return all
}
