package store_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

func TestALastCallReachesAFunderThatWaitsForItsSponsor(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	sponsored := func(from, to int, amount uint64) chain.Payment {
		e := f.payer(from).Envelope("purchase", f.Now.Seconds())
		e.Sponsor = &tx.Authority{Account: f.Wallets[3].Public()}
		return txtest.Sign(e, []tx.Step{{Transfers: []tx.Transfer{f.transfer(to, amount)}}}, f.Wallets[from], f.Wallets[3])[0].Handle()
	}
	sponsors, anothers, purchase := f.payer(3).Pay("own", f.Now.Seconds(), f.transfer(4, 5)).Handle(), sponsored(6, 2, 5), sponsored(0, 1, 500)
	other, rent := f.order(4, "other", 2, 5), f.pay(1, 2, balance+400, 0)
	rent.Expires = f.Now.Add(6 * time.Minute).Seconds()
	rent = f.Signed(rent)
	f.owe(paid(f.pay(5, 6, 1, 0)))
	f.owe(paid(other))
	f.oweAsCommitted(startFork(t).Chain, sponsors, anothers, purchase)
	f.owe(paid(rent))
	f.missing[1] = true
	f.replay(15)
	f.skip(5 * time.Minute)
	f.replay(5)
	f.want(waits, sponsors, anothers, purchase, rent)
	f.replay(15)
	f.want(pays, sponsors, anothers, purchase, rent)
	f.want(waits, other)
}
