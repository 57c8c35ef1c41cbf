package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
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

	slow := intake.ClientOf(httptest.NewRequest(http.MethodGet, "/", nil))
	must.Get(n.server.uploads.Take(slow, 900))
	must.Get(n.server.downloads.Take(slow, 900))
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
			if err := l.pace(t.Context(), intake.Client{}); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began).Round(100 * time.Millisecond); took != 2*time.Second {
			t.Errorf("took %s of simulated time", took)
		}
		err := l.work(t.Context(), intake.Client{}, func() error { return l.work(t.Context(), intake.Client{}, func() error { return nil }) })
		if refusal, ok := err.(*api.Error); !ok || refusal.Code != api.CodeOverloaded { //nolint:errorlint // it is not wrapped
			t.Errorf("a second worker got %v", err)
		}
	})
}

// Each limit is filled by one address behind a trusted proxy, and must still serve another.
func TestOneSourceShutsNobodyOut(t *testing.T) {
	n := newTestNode(t, func(cfg *Config) { cfg.Limits = Limits{Waiters: 4, Streams: 4, UploadBytes: 4000} })
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	loop := NewLoop(100, intake.Door{Proxies: must.Get(intake.ParseProxies([]string{"127.0.0.1"}))}, n.server.Log)
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- loop.Serve(ctx, listener, n.mux) }()
	var conns []net.Conn
	send := func(source, line, rest string) *bufio.Reader {
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		conns = append(conns, conn)
		must.Get(fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: node\r\nX-Forwarded-For: %s\r\n%s", line, source, rest))
		return bufio.NewReader(conn)
	}
	wantStatus := func(from *bufio.Reader, status string) {
		t.Helper()
		if line, _ := from.ReadString('\n'); !strings.Contains(line, status) {
			t.Fatalf("got %q, want %s", line, status)
		}
	}
	p := n.Pay(0, 1, 5, 0)
	body, wait := string(p.AppendJSON(nil)), "GET "+n.path(p)+"?wait=committed&timeout="
	for _, c := range []struct {
		quota                            *intake.Quota
		each                             int64
		line, rest, otherLine, otherRest string
	}{
		{n.server.uploads, 1000, "POST /v1/payments", "Content-Length: 2000\r\n\r\n" + strings.Repeat(" ", 1000),
			"POST /v1/payments", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body)},
		{n.server.waiters, 1, wait + "1m", "\r\n", wait + "10ms", "\r\n"},
		{n.server.reader.streams, 1, "GET /v1/events", "\r\n", "GET /v1/events", "\r\n"},
	} {
		var hogs []*bufio.Reader
		for i := range int64(4) {
			hogs = append(hogs, send(fmt.Sprintf("2001:db8:1:%d::1", i), c.line, c.rest))
			waitUntil(t, "the limit fills", func() bool { return c.quota.Used() == (i+1)*c.each })
		}
		wantStatus(send("2001:db8:1::9", c.otherLine, c.otherRest), "429")
		wantStatus(send("192.0.2.1", c.otherLine, c.otherRest), "200")
		_, _ = io.ReadAll(hogs[0]) // it returns only because the oldest lost its place
	}
	if got := loop.Refusals(); got["bytes of posted payments"] != 2 || got["calls that wait"] != 2 || got["event streams"] != 2 {
		t.Errorf("counted %v", got)
	}
	for _, conn := range conns {
		conn.Close()
	}
	stop()
	must.Do(<-served)
}

func TestUnreadAnswersShutNobodyOut(t *testing.T) {
	n := newTestNode(t, func(cfg *Config) { cfg.Limits.DownloadBytes = 60 << 20 })
	for range 60 {
		must.Get(n.server.downloads.Take(intake.Client{Source: "another", Weight: 1}, 1<<20))
	}
	if got := n.do(http.MethodGet, "/openapi.yaml", nil); got.status != http.StatusOK {
		t.Errorf("got %d", got.status)
	}
}

func TestALongAnswerSuitsSlowLinksAndProxies(t *testing.T) {
	n := newTestNode(t)
	for protocol, length := range map[int]string{1: "10485760", 2: ""} {
		w, r := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, httptest.NewRequest(http.MethodGet, "/", nil)
		r.ProtoMajor = protocol
		c := &call{w: w, r: r, status: http.StatusOK, downloads: n.server.downloads, client: intake.Client{Source: "slow", Weight: 1}}
		began := time.Now()
		must.Pass(t, c.send("application/octet-stream", make([]byte, 10<<20)))
		if got, given := w.Header().Get("Content-Length"), w.deadline.Sub(began); given < 10*writeTimeout || got != length {
			t.Errorf("over HTTP/%d the reader has %s, and is told the length %q", protocol, given, got)
		}
	}
}

// Arrays signed for another chain cost a worker its time, and their sender nothing.
func TestAFloodOfCostlyCallsDelaysAnotherSourceByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 50 * time.Millisecond
		l := newLane("calls", 100, 1)
		call := func(source intake.Source) error {
			client := intake.Client{Source: source, Weight: 1}
			if err := l.pace(t.Context(), client); err != nil {
				return err
			}
			return l.work(t.Context(), client, func() error { time.Sleep(cost); return nil })
		}
		var flood sync.WaitGroup
		for range 1000 {
			flood.Go(func() { _ = call("flood") })
		}
		synctest.Wait()
		began := time.Now()
		if err := call("honest"); err != nil || time.Since(began) > 4*cost {
			t.Errorf("after %s: %v", time.Since(began), err)
		}
		flood.Wait()
	})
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

func TestLimitsFollowTheMachineTheRoleAndTheSettings(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	for _, c := range []struct {
		set                     Limits
		onlyFollows             bool
		workers, posts, lookups int
	}{
		{Limits{}, false, 4, 24_000, 40_000},
		{Limits{}, true, 8, unlimited, unlimited},
		{Limits{Cores: 2}, true, 2, 12_000, 20_000},
		{Limits{Cores: 6}, false, 6, 36_000, 60_000},
		{Limits{Cores: 64}, false, 8, unlimited, unlimited},
		{Limits{PostsPerSecond: 7}, true, 8, 7, unlimited},
	} {
		if got := c.set.withDefaults(c.onlyFollows); got.Workers != c.workers || got.PostsPerSecond != c.posts || got.LookupsPerSecond != c.lookups {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

func TestAFollowerThatGetsASeatHasAValidatorsLimitsAtOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	n := newTestNode(t)
	for _, onlyFollows := range []bool{false, true, false} {
		n.server.Contact.SetOnlyFollows(onlyFollows)
		get[api.Status](n, "/v1/status")
		posts, workers := n.server.payments, 0
		for posts.workers.TryEnter() {
			workers++
		}
		if limiter := posts.rate.Load(); onlyFollows && (workers != 4 || limiter != nil) || !onlyFollows && (workers != 2 || limiter.Limit() != 12_000) {
			t.Errorf("with onlyFollows %t, posts have %d workers and the rate %v", onlyFollows, workers, limiter)
		}
		for range workers {
			posts.workers.Leave()
		}
	}
}

func TestOnlyACallThatWaitsAtAFollowerQueuesForItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &backend{lanes: newLanes(Limits{Workers: 1})}
		s.payments.workers.TryEnter()
		for _, c := range []struct {
			onlyFollows bool
			query       string
			queues      time.Duration
		}{{false, "wait=final&timeout=9s", maxQueued}, {true, "timeout=9s", maxQueued}, {true, "wait=final&timeout=9s", 9 * time.Second}, {true, "wait=final&timeout=5m", maxPatience}} {
			s.fit(c.onlyFollows)
			post, began := &call{backend: s, lane: s.payments, r: httptest.NewRequest(http.MethodPost, "/v1/payments?"+c.query, nil)}, time.Now()
			must.Pass(t, post.readQuery("/v1/payments"))
			must.Get(post.wish())
			if err := post.work(func() error { return nil }); err == nil || time.Since(began) != c.queues {
				t.Errorf("%+v gives %v after %s", c, err, time.Since(began))
			}
		}
	})
}
