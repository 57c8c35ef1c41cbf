package store_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// Where an entry that had failed is covered, its sender's balance stands for a deposit that had come after it.
const mostOfIt = balance / 10 * 9

var stranger = chain.Key{1}

func (f *newFork) payStranger(from int, amount, nonce uint64) chain.Payment {
	p := f.pay(from, 0, amount, nonce)
	p.To = stranger
	return f.Signed(p)
}

func TestWhatComesOfARevokedPayment(t *testing.T) {
	t.Parallel()
	for name, story := range revokedStories {
		t.Run(name, func(t *testing.T) { story(startFork(t)) })
	}
}

var revokedStories = map[string]func(*newFork){
	"one that had failed takes no later deposit, whatever lies between it and the one that spent that": func(f *newFork) {
		f.amend(func(rules *chain.LedgerRules) { rules.MaxBatch = 2 })
		car, gap, rent := f.pay(0, 1, balance/2, 0), f.pay(0, 2, 5, 1), f.pay(0, 3, mostOfIt, 2)
		f.owe(failed(car))
		f.replay(20)
		f.want(fails, car)
		f.owe(paid(rent))
		f.replay(3)
		f.fresh(gap)
		f.replay(1)
		f.want(pays, rent)
	},
	"nor does an order, and a conversion that had failed keeps its place": func(f *newFork) {
		f.fresh(f.pay(0, 1, 5, 0))
		car, rent := f.order(0, "car", 1, balance/2), f.order(0, "rent", 1, mostOfIt)
		f.owe(failed(f.Signed(chain.Conversion(car.From, 1, car.Since()-1))), failed(car), paid(rent))
		f.replay(1)
		f.want(fails, car)
		f.want(pays, rent)
	},
	"a rise of the fee fails none": func(f *newFork) {
		all := f.pay(0, 1, balance-1, 0)
		f.owe(paid(all))
		f.amend(func(rules *chain.LedgerRules) { rules.Fee++ })
		f.replay(1)
		f.want(pays, all)
	},
	"the fee account keeps the fees that it had spent, though they now go elsewhere and a deposit has opened the payee": func(f *newFork) {
		f.amend(func(rules *chain.LedgerRules) { rules.FeeAccount, rules.OpeningFee = f.Wallets[3].Public(), 50 })
		sweep := f.pay(3, 2, balance+50, 0)
		f.owe(opened(f.payStranger(0, 10, 0)), paid(sweep))
		f.census()
		f.amend(func(rules *chain.LedgerRules) { rules.FeeAccount = f.Wallets[4].Public() })
		f.fresh(f.payStranger(5, 1, 0))
		f.replay(1)
		f.want(pays, sweep)
	},
	"no opening fee is charged again for an account that has sent a payment": func(f *newFork) {
		f.amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 })
		f.fresh(f.pay(1, 2, 1, 0))
		gift := f.pay(0, 1, 10, 0)
		f.owe(opened(gift))
		if f.replay(1); f.charged[gift.ID(f.ChainID)] != 1 {
			f.t.Error("it paid for opening the account")
		}
	},
	"only the one that had opened an account pays for that": func(f *newFork) {
		f.amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 })
		opening, all := f.payStranger(0, 5, 1), f.payStranger(1, balance-1, 0)
		f.owe(opened(opening), paid(all))
		f.replay(3)
		f.want(waits, all)
		f.fresh(f.pay(0, 0, 0, 0))
		f.replay(1)
		f.want(pays, opening, all)
	},
	"one waits for the blocked payment that had funded it, and so does the one that it had funded": func(f *newFork) {
		wage, covered, rent, passedOn := f.pay(0, 1, 1000, 1), f.pay(1, 3, 1, 0), f.pay(1, 2, balance+900, 1), f.pay(2, 4, balance+900, 0)
		f.owe(paid(wage), paid(covered))
		f.owe(paid(rent), paid(passedOn))
		f.replay(20)
		f.want(pays, covered)
		f.want(waits, wage, rent, passedOn)
		f.fresh(f.pay(0, 7, 1, 0))
		f.replay(1)
		f.want(pays, wage, rent, passedOn)
	},
	"it waits for no funder that has expired, or has come later": func(f *newFork) {
		wage, rent, next := f.Pay(0, 1, 1000, 1), f.pay(1, 2, balance+900, 0), f.pay(1, 2, 5, 1)
		f.owe(paid(wage), paid(rent), paid(next), paid(f.pay(4, 1, 1000, 1)))
		f.skip(2 * time.Minute)
		f.replay(1)
		f.want(fails, rent)
		f.want(pays, next)
	},
	"one whose payer has spent anew takes later money before it fails": func(f *newFork) {
		rent, wage := f.order(0, "rent", 1, mostOfIt), f.pay(2, 0, mostOfIt, 0)
		f.owe(paid(rent), paid(wage))
		f.fresh(f.order(0, "car", 3, mostOfIt))
		f.replay(2)
		f.want(pays, rent, wage)
	},
	"the fee that closes a gap fails none ahead of its money": func(f *newFork) {
		wage, rent := f.pay(4, 0, 1000, 1), f.pay(0, 2, balance-1, 1)
		f.owe(paid(wage), paid(rent))
		for _, from := range []int{0, 4} {
			f.replay(3)
			f.fresh(f.pay(from, from, 0, 0))
		}
		f.replay(1)
		f.want(pays, rent)
	},
	"no later order, void or stop passes one that waits": func(f *newFork) {
		row := f.Order(0, "rents", "1")
		wage, rent, goods, stop := f.pay(2, 0, 1000, 1), f.PayOrder(row, balance+500), f.order(0, "goods", 1, 400), f.Signed(row.Stop(f.Now.Seconds()))
		f.owe(paid(wage), paid(rent))
		f.owe(paid(goods), failed(stop))
		f.replay(20)
		f.want(waits, rent, goods, stop)
		f.fresh(f.pay(2, 7, 1, 0))
		f.replay(1)
		f.want(pays, rent, goods)
	},
	"but no covered one expires behind it": func(f *newFork) {
		rent := f.order(0, "rent", 1, balance+500)
		f.skip(10 * time.Second)
		goods := f.order(0, "goods", 1, 900)
		f.owe(paid(f.pay(2, 0, 1000, 1)), paid(rent), paid(goods))
		f.replay(3)
		f.skip(chain.OrderLife - 45*time.Second)
		f.replay(15)
		f.want(fails, rent)
		f.want(pays, goods)
	},
	"an order that is dated ahead holds its sender's later ones back": func(f *newFork) {
		f.skip(5 * time.Second)
		rent := f.order(0, "rent", 1, 5)
		f.skip(-5 * time.Second)
		goods := f.order(0, "goods", 1, 5)
		f.owe(paid(rent), paid(goods))
		f.replay(4)
		f.want(waits, rent, goods)
		f.replay(2)
		f.want(pays, rent, goods)
	},
	"behind a missing orphan, an order waits for it, and a nonce only for the silence": func(f *newFork) {
		order, byNonce, funded := f.order(0, "rent", 1, 5), f.pay(2, 1, 5, 0), f.pay(3, 1, balance+5, 0)
		f.owe(paid(f.pay(4, 3, 100, 0)))
		f.owe(paid(order), paid(byNonce), paid(funded))
		f.missing[1] = true
		f.replay(12)
		f.want(waits, byNonce)
		f.replay(1)
		f.want(pays, byNonce)
		f.skip(chain.OrderLife - time.Minute)
		f.replay(3)
		f.want(waits, order, funded)
		delete(f.missing, 1)
		f.replay(1)
		f.want(pays, order, funded)
	},
	"on protocol 8 it waits five minutes, as it does at the voters of the last release": func(f *newFork) {
		f.Store.AllowReturningHolders(false)
		f.voter.AllowReturningHolders(false)
		order, funded := f.order(0, "rent", 1, 5), f.pay(3, 1, balance+5, 0)
		f.owe(paid(f.pay(4, 3, 100, 0)))
		f.owe(paid(order), paid(funded))
		f.missing[1] = true
		f.replay(13)
		f.skip(ledger.HoleWait - 5*time.Second)
		f.replay(3)
		f.want(waits, order)
		f.replay(3)
		f.want(pays, order)
		f.want(waits, funded)
	},
	"an order passes the hole once a payment that needs its money is about to expire, and so does the order that funds that": func(f *newFork) {
		loan, wage, other := f.order(3, "loan", 0, 2000), f.order(0, "wage", 1, balance+1000), f.order(4, "other", 2, 5)
		rent := f.pay(1, 2, 2*balance+900, 0)
		rent.Expires = f.Now.Add(6 * time.Minute).Seconds()
		rent = f.Signed(rent)
		f.owe(paid(f.pay(5, 6, 1, 0)))
		f.owe(paid(loan), paid(other), paid(wage), paid(rent))
		f.missing[1] = true
		f.replay(15)
		f.skip(5 * time.Minute)
		f.replay(5)
		f.want(waits, loan, wage, rent)
		f.replay(15)
		f.want(pays, loan, wage, rent)
		f.want(waits, other)
	},
	"a payment waits behind another sender's gap only if what is stuck there could cover it": func(f *newFork) {
		stuck, covered, short, next := f.pay(0, 1, 100, 1), f.pay(1, 3, balance+99, 0), f.pay(2, 3, balance+100, 0), f.pay(2, 3, 5, 1)
		f.owe(paid(stuck), paid(f.pay(0, 2, 100, 2)), paid(covered), paid(short), paid(next))
		f.replay(3)
		f.want(waits, stuck, covered)
		f.want(fails, short)
		f.want(pays, next)
		f.fresh(f.pay(0, 0, 1, 0))
		f.replay(1)
		f.want(pays, stuck, covered)
	},
	"one whose money never comes fails only at its last call, and its sender's next does not expire behind it": func(f *newFork) {
		funded, next := f.pay(3, 1, balance+5, 0), f.pay(3, 1, 5, 1)
		f.owe(paid(f.pay(4, 3, 100, 0)))
		f.owe(paid(funded), paid(next))
		f.missing[1] = true
		f.replay(30)
		f.skip(chain.MaxExpiry - 65*time.Second)
		f.replay(3)
		f.want(waits, funded)
		f.replay(5)
		f.want(fails, funded)
		f.want(pays, next)
	},
	"none expires behind a missing orphan": func(f *newFork) {
		rent := f.order(0, "rent", 1, 5)
		f.owe()
		f.owe(paid(rent))
		f.missing[1] = true
		f.skip(chain.OrderLife - time.Minute)
		f.replay(35)
		f.want(pays, rent)
	},
	"once the allowance is spent, a new tip forces no failure": func(f *newFork) {
		f.owe()
		f.missing[1] = true
		f.replay(15)
		delete(f.missing, 1)
		pending, rent := f.pay(0, 1, 5, 0), f.pay(2, 1, 5, 0)
		f.owe(failed(pending), paid(rent))
		f.replay(1)
		f.want(waits, pending)
		f.replay(1)
		f.want(pays, pending, rent)
	},
}
