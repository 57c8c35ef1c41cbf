package node

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// throughProxy has the nodes reach the anchor through a handler.
func (c *cluster) throughProxy(wrap func(*httputil.ReverseProxy) http.Handler) {
	anchor := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.plan.AnchorURL())))
	anchor.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy := httptest.NewServer(wrap(anchor))
	c.Cleanup(proxy.Close)
	for _, h := range c.homes {
		h.Config.Anchor.URL = proxy.URL
	}
}

func (c *cluster) startEmptyAnchor(period anchor.Period) (stop func()) {
	listener := must.Get(net.Listen("tcp", c.plan.Anchor.Listen))
	return c.background(func(ctx context.Context) error {
		return server.Serve(ctx, listener, server.Config{
			Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Keys: c.laterKeys, Token: c.plan.Token, Dir: disk.NewMemory(), Period: period, Log: slog.New(slog.DiscardHandler),
		})
	})
}

func TestTheLogGoesBackThroughAProxyThatLimitsBodies(t *testing.T) {
	const limit = 8 << 10
	c := newCluster(t, 1, 0)
	c.throughProxy(func(anchor *httputil.ReverseProxy) http.Handler { return http.MaxBytesHandler(anchor, limit) })
	stop, operator := c.startEmptyAnchor(anchor.Period{}), remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	defer operator.Close()
	c.start(0)
	await(c, 0, "/v1/status", voting)
	must.Pass(t, operator.SetFaults(t.Context(), c.plan.Token, remote.Faults{HoldProofs: true}))
	stakes := make([]chain.Registration, 200)
	for i := range stakes {
		stakes[i] = chain.Registration{Stake: 100, Nonce: uint64(i)}
		stakes[i].Sign(c.plan.Genesis.ChainID(), c.homes[0].Key)
	}
	must.Get(operator.RegisterAll(t.Context(), stakes, c.plan.Token))
	for began := time.Now(); !must.Get(operator.Registration(t.Context(), 199)).Copied; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the validator never said that it had saved the registrations")
		}
	}

	stop()
	c.startEmptyAnchor(anchor.Period{})
	await(c, 0, c.pay(0, 0), final)
	if record := must.Get(operator.Registration(t.Context(), 199)); record.Registration != stakes[199] {
		t.Errorf("got %+v", record)
	}
}

func TestASummaryThatNeverArrivesHoldsUpNoEntry(t *testing.T) {
	c := newCluster(t, 1, 0)
	var withheld atomic.Bool
	c.throughProxy(func(anchor *httputil.ReverseProxy) http.Handler {
		anchor.ModifyResponse = func(r *http.Response) error {
			body, err := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			var page remote.Page
			if codec.Decode(body, &page) == nil && page.Summary != nil {
				withheld.Store(true)
				<-r.Request.Context().Done()
				return r.Request.Context().Err()
			}
			return err
		}
		return anchor
	})
	c.startEmptyAnchor(anchor.Period{Batches: 2})
	c.start(0)
	await(c, 0, "/v1/status", voting)
	nonce := uint64(0)
	for ; !withheld.Load(); nonce++ {
		if await(c, 0, c.pay(0, nonce), final); nonce == 50 {
			t.Fatal("the node asked for no summary")
		}
	}
	await(c, 0, c.pay(0, nonce), final)
}
