package store_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

func TestALastCallReachesAFunderThatWaitsForItsSponsor(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	e := f.payer(0).Envelope("purchase", f.Now.Seconds())
	e.Date, e.Made, e.Sponsor = e.Since, true, &tx.Authority{Account: f.Wallets[3].Public()}
	steps := []tx.Step{{Transfers: []tx.Transfer{f.transfer(1, 500)}}}
	purchase := txtest.Sign(e, steps, f.Wallets[0], f.Wallets[3])[0].Handle()
	sponsors, other, rent := f.payer(3).Pay("own", f.Now.Seconds(), f.transfer(4, 5)).Handle(), f.order(4, "other", 2, 5), f.pay(1, 2, balance+400, 0)
	rent.Expires = f.Now.Add(6 * time.Minute).Seconds()
	rent = f.Signed(rent)
	f.owe(paid(f.pay(5, 6, 1, 0)))
	f.owe(paid(other))
	f.oweAsCommitted(startFork(t).Chain, sponsors, purchase)
	f.owe(paid(rent))
	f.missing[1] = true
	f.replay(15)
	f.skip(5 * time.Minute)
	f.replay(5)
	f.want(waits, sponsors, purchase, rent)
	f.replay(15)
	f.want(pays, sponsors, purchase, rent)
	f.want(waits, other)
}
