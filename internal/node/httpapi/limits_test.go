package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestWaitersStreamsAndBytesAreBounded(t *testing.T) {
	n := newTestNode(t, func(cfg *Config) { cfg.Limits = Limits{Waiters: 1, Streams: 1, UploadBytes: 1000, DownloadBytes: 1000} })
	p := n.Pay(0, 1, 5, 0)
	waiting := n.waitFor(n.path(p) + "?wait=committed&timeout=1m")
	wantRefusal(t, n.do(http.MethodGet, n.path(p)+"?wait=committed", nil), 429, api.CodeOverloaded, "1 calls that wait")
	n.events("", "")
	wantRefusal(t, n.do(http.MethodGet, "/v1/events", nil), 429, api.CodeOverloaded, "1 event streams")
	n.Commit(p)
	decode[chain.Receipt](t, <-waiting)

	_, _ = n.server.uploads.Take(900), n.server.downloads.Take(900) // as slow clients would
	wantRefusal(t, n.post(p), 429, api.CodeOverloaded, "bytes of posted payments")
	wantRefusal(t, n.do(http.MethodGet, "/openapi.yaml", nil), 429, api.CodeOverloaded, "bytes of answers")
	n.wantStatus(p, chain.StatusCommitted)
}

func TestAStormOfLookupsLeavesPaymentsAlone(t *testing.T) {
	n := newTestNode(t, func(cfg *Config) { cfg.Limits.LookupsPerSecond = 1 })
	got := answer{status: http.StatusOK}
	for try := 0; try < 100 && got.status == http.StatusOK; try++ {
		got = n.do(http.MethodGet, "/v1/status", nil)
	}
	wantRefusal(t, got, 429, api.CodeOverloaded, "1 lookups a second")
	decode[chain.Receipt](t, n.post(n.Pay(0, 1, 5, 0)))
}

func TestALanePacesThenRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := newLane("calls", 100, 1), time.Now()
		for range 25 + 200 { // the burst, then two seconds' worth
			if err := l.pace(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began).Round(100 * time.Millisecond); took != 2*time.Second {
			t.Errorf("took %s of simulated time", took)
		}
		err := l.work(t.Context(), func() error { return l.work(t.Context(), func() error { return nil }) })
		if refusal, ok := err.(*api.Error); !ok || refusal.Code != api.CodeOverloaded { //nolint:errorlint // it is not wrapped
			t.Errorf("a second worker got %v", err)
		}
	})
}

func TestConnectionsAreBounded(t *testing.T) {
	n := newTestNode(t)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- Serve(ctx, listener, n.mux, Limits{Connections: 1}, n.server.Log) }()
	ask := func(client *http.Client) answer {
		response, err := client.Get("http://" + listener.Addr().String() + "/healthz")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return answer{response.StatusCode, response.Header, must.Get(io.ReadAll(response.Body))}
	}
	first, second := &http.Client{Transport: &http.Transport{}}, &http.Client{Transport: &http.Transport{}}
	if got := ask(first); got.status != http.StatusOK {
		t.Fatalf("got %d", got.status)
	}
	wantRefusal(t, ask(second), 429, api.CodeOverloaded, "1 connections")
	first.CloseIdleConnections()
	waitUntil(t, "the connection is free", func() bool { return ask(second).status == http.StatusOK })
	stop()
	if err := <-served; err != nil {
		t.Fatal(err)
	}
}

func TestTheCacheKeepsTheNewestThatFit(t *testing.T) {
	c := newCache(3 * (100 + itemBytes))
	key := func(i int) cacheKey { return cacheKey{batch: chain.Hash{byte(i)}} }
	for i := range 5 {
		c.put(key(i), i, 100)
	}
	if c.get(key(1)) != nil || c.get(key(2)) != 2 || c.get(key(4)) != 4 {
		t.Errorf("it holds %v", c.items)
	}
	if c.put(key(9), 9, 1<<20); len(c.items) != 1 || c.get(key(9)) != 9 {
		t.Errorf("after a large one it holds %v", c.items)
	}
}
