package store_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

func (f *newFork) sponsored(from, sponsor, to int, amount uint64) chain.Payment {
	e := f.payer(from).Envelope("sponsored", f.Now.Seconds())
	e.Sponsor = &tx.Authority{Account: f.Wallets[sponsor].Public()}
	return txtest.Sign(e, []tx.Step{{Transfers: []tx.Transfer{f.transfer(to, amount)}}}, f.Wallets[from], f.Wallets[sponsor])[0].Handle()
}

// The hole has only a stranger's payment. A shop spends what a sponsored transaction paid it, and its payment expires first.
func TestALastCallReachesOnlyWhatASponsorWaitsFor(t *testing.T) {
	t.Parallel()
	const customer, shop, sponsor, other, stranger, sink = 0, 1, 2, 3, 5, 6
	// Each returns what the sponsor spent before the hole, and the entry that the customer's transaction then waits for.
	for name, story := range map[string]func(*newFork) (spent uint64, earlier chain.Payment){
		"the sponsor has an earlier transaction of its own": func(f *newFork) (uint64, chain.Payment) {
			return 1, f.payer(sponsor).Pay("own", f.Now.Seconds(), f.transfer(sink, 5)).Handle()
		},
		"it sponsors an earlier transaction": func(f *newFork) (uint64, chain.Payment) {
			return 1, f.sponsored(other, sponsor, sink, 5)
		},
		"an earlier order funds it": func(f *newFork) (uint64, chain.Payment) {
			return balance - f.Store.HeadRules().Fee, f.order(other, "float", sponsor, 100)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, old := startFork(t), startFork(t)
			spent, earlier := story(f)
			unrelated, sale := f.sponsored(4, 7, sink, 5), f.sponsored(customer, sponsor, shop, 1000)
			later, stock := f.payer(sponsor).Pay("later", f.Now.Seconds(), f.transfer(sink, 1)).Handle(), f.pay(shop, sink, balance+900, 0)
			stock.Expires = f.Now.Add(6 * time.Minute).Seconds()
			stock = f.Signed(stock)
			f.oweAsCommitted(old.Chain, f.payer(sponsor).Pay("spent", f.Now.Seconds(), f.transfer(sink, spent)).Handle(), f.pay(stranger, sink, 1, 0), earlier, unrelated, sale, later, stock)
			f.missing[2] = true
			f.replay(15)
			f.skip(5 * time.Minute)
			f.replay(5)
			f.want(waits, earlier, sale, stock)
			f.replay(20)
			f.want(pays, earlier, sale, stock)
			f.want(waits, unrelated, later)
		})
	}
}
