//go:build faults

package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestSmallPagesGetThroughWhereAFullOneTimesOut(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	ctx, exchange := net.Context, devnettest.Wallet(9).Public()
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rows, err := strconv.Atoi(r.FormValue("limit")); strings.HasSuffix(r.URL.Path, "/payments") && (err != nil || rows > 10) {
			<-r.Context().Done()
			return
		}
		forward.ServeHTTP(w, r)
	}))
	defer link.Close()
	must.Get(net.Client(net.URLs[0]).Wallet(devnettest.Wallet(0)).Pay(ctx, client.Order{Key: client.NewID(), To: exchange, Amount: 10, Reference: 7}, client.Final))
	book, slow := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), net.Genesis.ChainID(), exchange)), net.Client(link.URL)
	if must.Pass(t, catchUp(ctx, link.URL, slow, slow, book)); book.Balances[7] != 10 {
		t.Errorf("it credited %v", book.Balances)
	}
}

func TestPagesGrowAgainAfterAnOutage(t *testing.T) {
	const deposits = 40
	net := devnettest.Start(t, time.Minute)
	ctx, exchange := net.Context, devnettest.Wallet(9).Public()
	var pages atomic.Int32
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/payments") {
			if pages.Load() == 0 && r.FormValue("limit") == strconv.Itoa(fullPage) {
				panic(http.ErrAbortHandler)
			}
			pages.Add(1)
		}
		forward.ServeHTTP(w, r)
	}))
	defer link.Close()
	direct := net.Client(net.URLs[0])
	payer, order := direct.Wallet(devnettest.Wallet(0)), client.Order{Key: client.NewID(), To: exchange, Amount: 1, Reference: 7}
	for range deposits - 1 {
		must.Pass(t, direct.Send(ctx, net.Plain(devnettest.Wallet(0), order)))
	}
	must.Get(payer.Pay(ctx, order, client.Final))
	book, node := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), net.Genesis.ChainID(), exchange)), net.Client(link.URL)
	if must.Pass(t, catchUp(ctx, link.URL, node, node, book)); book.Balances[7] != deposits || pages.Load() >= deposits {
		t.Errorf("it credited %v in %d pages", book.Balances, pages.Load())
	}
}
