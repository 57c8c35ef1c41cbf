package main

import (
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/home"
)

func TestGoesOnAfterEachNodeWasOutOfReachInTurn(t *testing.T) {
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Configure: func(c *home.Config) {
		c.Storage.SnapshotEvery, c.Storage.Retain, c.Storage.RetainFor.Duration = 2, 0, 6*time.Second
	}})
	ctx, exchange, urls := net.Context, devnettest.Wallet(9).Public(), net.URLs[:2]
	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), net.Genesis.ChainID(), exchange))
	all, payer := net.Client(urls...), net.Client().Wallet(devnettest.Wallet(0))
	readUntil := func(what string, reachable []string, done func() bool) {
		devnettest.Eventually(t, what, func() bool {
			for _, url := range reachable {
				must.Pass(t, catchUp(ctx, url, all.Each()[url], all, book))
			}
			return done()
		})
	}
	deposit := func(customer uint64) {
		must.Get(payer.Pay(ctx, client.Order{To: exchange, Amount: 10, Reference: customer}, client.Committed))
		readUntil("a deposit credited", urls, func() bool { return book.Balances[customer] == 10 })
	}
	deposit(0)
	for away, url := range urls {
		readUntil("its cursor pruned everywhere", urls[1-away:][:1], func() bool {
			_, err := read(ctx, all, exchange, book.cursor(url))
			return err != nil
		})
		deposit(uint64(away + 1))
	}
	readUntil("no gap left", urls, func() bool { return len(book.Gaps) == 0 })
}
