package main

import (
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/home"
)

func startForgetful(t *testing.T) *devnettest.Net {
	return devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Configure: func(c *home.Config) {
		c.Storage.SnapshotEvery, c.Storage.Retain, c.Storage.RetainFor.Duration = 2, 0, 6*time.Second
	}})
}

func TestGoesOnAfterEachNodeWasOutOfReachInTurn(t *testing.T) {
	slow.NeedsFaultsTag(t)
	net := startForgetful(t)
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
		must.Get(payer.Pay(ctx, client.Order{Key: client.NewID(), To: exchange, Amount: 10, Reference: customer}, client.Committed))
		readUntil("a deposit credited", urls, func() bool { return book.Balances[customer] == 10 })
	}
	deposit(0)
	for away, url := range urls {
		readUntil("its cursor pruned everywhere", urls[1-away:][:1], func() bool {
			_, err := book.read(ctx, all, book.cursor(url), fullPage)
			return err != nil
		})
		deposit(uint64(away + 1))
	}
	readUntil("no gap left", urls, func() bool { return len(book.Gaps) == 0 })
}

func TestAGapOutlastsAChangeOfNodes(t *testing.T) {
	slow.NeedsFaultsTag(t)
	net := startForgetful(t)
	ctx, exchange := net.Context, devnettest.Wallet(9).Public()
	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), net.Genesis.ChainID(), exchange))
	readOnly := func(url string) {
		devnettest.Eventually(t, "a node read", func() bool {
			must.Pass(t, catchUp(ctx, url, net.Client(url), net.Client(url), book))
			return book.cursor(url) != ""
		})
	}
	readOnly(net.URLs[0])
	stoppedAt := book.cursor(net.URLs[0])
	for _, url := range net.URLs[1:3] {
		devnettest.Eventually(t, "the next node pruned", func() bool {
			_, err := book.read(ctx, net.Client(url), stoppedAt, fullPage)
			return err != nil
		})
		readOnly(url)
		if gaps := book.gapsOf(url); len(gaps) == 0 || gaps[0].From != stoppedAt {
			t.Fatalf("with only %s, the gaps are %+v; want one of its own from %s", url, book.Gaps, stoppedAt)
		}
	}
}
