package main

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

func TestCreditsEachFinalDepositOnce(t *testing.T) {
	slow.NeedsFaultsTag(t)
	net := devnettest.Start(t, 2*time.Second)
	ctx, c, exchange := net.Context, net.Client(), devnettest.Wallet(9)
	path := filepath.Join(t.TempDir(), "book.json")

	// One node hides every deposit. The other's event stream can be cut.
	hider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"payments": [], "next": "999-0-0", "from_height": 1}`)
	}))
	defer hider.Close()
	var cut atomic.Bool
	target, _ := url.Parse(net.URLs[0])
	forward := httputil.NewSingleHostReverseProxy(target)
	honest := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cut.Load() && strings.HasSuffix(r.URL.Path, "/events") {
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(w, r)
	}))
	defer honest.Close()

	open := func() *book {
		b, err := openBook(path, c.ChainID(), exchange.Public())
		must.Pass(t, err)
		return b
	}
	start := func(pollEvery time.Duration, urls ...string) (stop func()) {
		running, cancel := context.WithCancel(ctx)
		var err error
		b, nodes, done := open(), net.Client(urls...), make(chan struct{})
		go func() { err = collect(running, nodes, b, pollEvery); close(done) }()
		return func() { cancel(); <-done; must.Pass(t, err) }
	}
	pay := func(from int, to chain.Key, amount, customer uint64, want client.Firmness) {
		t.Helper()
		_, err := c.Wallet(devnettest.Wallet(from)).Pay(ctx, client.Order{Key: client.NewID(), To: to, Amount: amount, Reference: customer}, want)
		must.Pass(t, err)
	}
	expect := func(what string, want map[uint64]uint64) {
		t.Helper()
		devnettest.Eventually(t, what, func() bool { return maps.Equal(open().Balances, want) })
	}

	stop := start(time.Hour, hider.URL, honest.URL)
	defer func() { stop() }()
	pay(0, exchange.Public(), 100, 1, client.Committed)
	expect("a deposit credited on an event alone", map[uint64]uint64{1: 100})

	stop()
	stop = start(100*time.Millisecond, hider.URL, honest.URL)
	cut.Store(true)
	honest.CloseClientConnections()
	net.Hold()
	pay(1, exchange.Public(), 20, 2, client.Committed)
	overdraft := net.Plain(devnettest.Wallet(2), client.Order{To: exchange.Public(), Amount: 1 << 60, Reference: 3})
	must.Get(c.Settle(ctx, overdraft, client.Committed))
	pay(9, exchange.Public(), 5, 4, client.Committed)             // the exchange pays itself
	pay(9, devnettest.Wallet(0).Public(), 7, 1, client.Committed) // a withdrawal
	net.Register()
	net.AwaitFork(devnet.Anchor, 1)
	net.AwaitFork(0, 1)
	if got := open().Balances; !maps.Equal(got, map[uint64]uint64{1: 100}) {
		t.Fatalf("credited before final: %v", got)
	}
	net.Release()
	expect("a rolled-back deposit credited with no event stream", map[uint64]uint64{1: 100, 2: 20})

	// A deposit while it is down, and then a new node, which reports every deposit again.
	stop()
	pay(3, exchange.Public(), 3, 1, client.Final)
	stop = start(100*time.Millisecond, net.URLs[1])
	expect("only the new deposit credited after a restart", map[uint64]uint64{1: 103, 2: 20})

	if _, err := openBook(path, c.ChainID(), devnettest.Wallet(0).Public()); err == nil {
		t.Error("the book opened for another account")
	}
}

func TestOneExchangeAtATimeKeepsABook(t *testing.T) {
	net := devnettest.Start(t, time.Hour)
	c, account, path := net.Client(), devnettest.Wallet(9).Public(), filepath.Join(t.TempDir(), "book.json")
	running, stop := context.WithCancel(net.Context)
	defer stop()
	first := make(chan error, 1)
	go func() { first <- keepBook(running, c, path, options{account: account}) }()
	must.Get(c.Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: account, Amount: 5}, client.Final))
	devnettest.Eventually(t, "the first exchange's book", func() bool { _, err := os.Stat(path); return err == nil })

	ended, end := context.WithCancel(net.Context)
	end()
	if err := keepBook(ended, c, path, options{account: account}); err == nil || !strings.Contains(err.Error(), "another exchange") {
		t.Errorf("a second exchange got %v", err)
	}
	stop()
	must.Pass(t, <-first)
	must.Pass(t, keepBook(ended, c, path, options{account: account}))
}
