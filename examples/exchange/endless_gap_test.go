package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAGapWithEndlessPagesHoldsUpNoNewDeposit(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	exchange, gapStart := devnettest.Wallet(9).Public(), pageTo(1, 1_000_000).Next
	status, err := http.Get(net.URLs[0] + "/v1/status")
	must.Pass(t, err)
	defer status.Body.Close()
	covers := status.Header.Get(api.CoverageHeader)
	var lied atomic.Bool
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("cursor") != gapStart {
			forward.ServeHTTP(w, r)
			return
		}
		lied.Store(true)
		time.Sleep(50 * time.Millisecond)
		w.Header().Set(api.CoverageHeader, covers)
		_ = json.NewEncoder(w).Encode(api.AccountHistory{Next: gapStart, More: true, FromHeight: 1})
	}))
	defer node.Close()
	path := filepath.Join(t.TempDir(), "book.json")
	open := func() *book { return must.Get(openBook(path, net.Genesis.ChainID(), exchange)) }
	book := open()
	book.Gaps = []gap{{Node: node.URL, From: gapStart, To: pageTo(1, 2_000_000).Next}}

	running, stop := context.WithCancel(net.Context)
	var collecting sync.WaitGroup
	defer collecting.Wait()
	defer stop()
	collecting.Go(func() {
		if err := collect(running, net.Client(node.URL), book, 100*time.Millisecond); err != nil {
			t.Error(err)
		}
	})
	devnettest.Eventually(t, "the gap asked for", lied.Load)
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: exchange, Amount: 10, Reference: 7}, client.Final))
	devnettest.Eventually(t, "the deposit credited", func() bool { return open().Balances[7] == 10 })
}
