package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/httpapi"
)

func TestNoTimeIsBorneOutUntilTheAnchorTellsIt(t *testing.T) {
	c := &clock{read: func() (time.Time, time.Duration) { return time.Unix(7300, 0), 0 }}
	before := c.borneOut()
	if c.confirm(time.Unix(100, 0)); before != 0 || c.borneOut() != 105_000 {
		t.Errorf("two hours ahead, it went by %d ms and then by %d", before, c.borneOut())
	}
}

func TestTheClockGoesOnlyAsFarAsTheAnchorBearsOut(t *testing.T) {
	var wall, elapsed int64
	c := &clock{read: func() (time.Time, time.Duration) { return time.Unix(wall, 0), time.Duration(elapsed) * time.Second }}
	for _, step := range []struct {
		wall, elapsed, anchor, want int64
		ahead                       bool
	}{
		{wall: 100, anchor: 100, want: 100},
		{wall: 101, elapsed: 1, want: 101},
		{wall: 99, elapsed: 3, want: 102}, // set back by 4 s
		{wall: 101, elapsed: 5, want: 103},
		{wall: 111, elapsed: 11, want: 111},
		{wall: 3712, elapsed: 12, anchor: 112, want: 117}, // an hour ahead
		{wall: 114, elapsed: 14, want: 118},
		{wall: 130, elapsed: 30, anchor: 5, want: 130},    // the anchor's is behind
		{wall: 131, elapsed: 31, anchor: 3731, want: 131}, // and then ahead
		{wall: 500, elapsed: 32, want: 137},               // woken from sleep
		{wall: 501, elapsed: 33, anchor: 501, want: 501},
		{wall: 400, elapsed: 35, want: 502, ahead: true},
	} {
		if wall, elapsed = step.wall, step.elapsed; step.anchor != 0 {
			c.confirm(time.Unix(step.anchor, 0))
		}
		if got := c.now(); got != chain.Time(1000*step.want) || (c.check() != nil) != step.ahead {
			t.Fatalf("%+v: got %d ms and %v", step, got, c.check())
		}
	}
}

func TestClocksThatRunAheadMakeNoPaymentExpire(t *testing.T) {
	c := newCluster(t, 1, 0)
	var lead atomic.Int64
	lead.Store(int64(time.Hour))
	sound := newClock()
	c.startAnchor()
	c.background(func(ctx context.Context) error {
		return runOn(ctx, c.homes[0], &clock{read: func() (time.Time, time.Duration) {
			wall, elapsed := sound.read()
			return wall.Add(time.Duration(lead.Load())), elapsed
		}}, alone{})
	})
	for nonce, ahead := range []time.Duration{time.Hour, 0, time.Hour} {
		lead.Store(int64(ahead))
		await(c, 0, "/v1/status", voting)
		await(c, 0, c.pay(0, uint64(nonce)), final)
	}
}

func TestANodeThatRestartsUnderASlowAnchorKeepsUpWithTheChain(t *testing.T) {
	var elapsed int64
	c := &clock{read: func() (time.Time, time.Duration) {
		return time.Unix(1000+elapsed, 0), time.Duration(elapsed) * time.Second
	}}
	expect := func(seconds chain.Time) {
		t.Helper()
		if c.rewind(); c.now() != 1000*seconds {
			t.Fatalf("got %d ms, want %d s", c.now(), seconds)
		}
	}
	c.committed(500_000) // the newest batch on its disk
	expect(1000)
	c.confirm(time.Unix(900, 0))
	expect(905)
	c.committed(990_000)
	expect(990)
	elapsed = 2
	c.committed(992_000) // a batch that it dated itself takes it no further
	expect(992)
	c.committed(2_000_000)
	expect(1002)
}

func TestANodeThatStartsUnderASlowAnchorVotesForTheOthersBatches(t *testing.T) {
	c := newCluster(t, 4, 0)
	c.startAnchor()
	slow := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.plan.AnchorURL())))
	slow.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	slow.ModifyResponse = func(r *http.Response) error {
		r.Header.Set("Date", time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat))
		return nil
	}
	proxy := httptest.NewServer(slow)
	t.Cleanup(proxy.Close)
	c.homes[3].Config.Anchor.URL = proxy.URL
	c.start(0)
	c.start(1)
	stop := c.start(2)
	await(c, 0, "/v1/status", voting)
	await(c, 0, c.pay(0, 0), final)
	c.start(3)
	await(c, 3, "/v1/status", voting)
	stop()
	await(c, 3, c.pay(3, 1), final)
	await(c, 3, "/v1/overview", func(o httpapi.Overview) bool {
		return slices.ContainsFunc(o.Warnings, func(w httpapi.Warning) bool { return w.Code == "clocks_differ" })
	})
}
