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

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica/wallclock"
)

func TestClocksThatRunAheadMakeNoPaymentExpire(t *testing.T) {
	c := newCluster(t, 1, 0)
	var lead atomic.Int64
	lead.Store(int64(time.Hour))
	sound := machineClock()
	c.startAnchor()
	c.background(func(ctx context.Context) error {
		return runOn(ctx, c.homes[0], wallclock.New(func() (time.Time, time.Duration) {
			wall, elapsed := sound()
			return wall.Add(time.Duration(lead.Load())), elapsed
		}), alone{})
	})
	for nonce, ahead := range []time.Duration{time.Hour, 0, time.Hour} {
		lead.Store(int64(ahead))
		await(c, 0, "/v1/status", voting)
		await(c, 0, c.pay(0, uint64(nonce)), final)
	}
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
