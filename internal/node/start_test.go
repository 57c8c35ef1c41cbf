package node

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/node/httpapi"
)

func TestANodeThatIsStuckAtItsStartSaysThatItIsNotReady(t *testing.T) {
	c := newCluster(t, 1, 0)
	// Opening a pipe that has no writer holds the start up, as a full disk does.
	h := c.homes[0]
	accounts, pipe := must.Get(os.ReadFile(h.Path(h.Config.Storage.Accounts))), h.Path("pipe")
	must.Pass(t, syscall.Mkfifo(pipe, 0o600))
	h.Config.Storage.Accounts = pipe
	c.start(0)
	defer func() { must.Pass(t, os.WriteFile(pipe, accounts, 0o600)) }()
	await(c, 0, "/v1/status", func(s api.Status) bool { return s.Release == release.Version() })
	_, metrics := c.call(0, http.MethodGet, "/metrics", nil)
	for _, want := range []string{"\nkestrel_ready 0\n", "\nkestrel_build_info{release=", "\nprocess_start_time_seconds "} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %q", want)
		}
	}
}

func TestAnEditedGenesisIsBlamedAndTheDataIsNot(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.startAnchor()
	stop := c.start(0)
	await(c, 0, "/v1/status", func(s api.Status) bool { return s.FinalHeight > 0 })
	stop()
	h, edited := *c.homes[0], *c.homes[0].Genesis
	edited.Fee, h.Genesis = 7, &edited
	if err := Run(t.Context(), &h); err == nil || !strings.Contains(err.Error(), "fee was 1 and is 7") || strings.Contains(err.Error(), "empty") {
		t.Errorf("got %v", err)
	}
	c.start(0)
	await(c, 0, "/v1/status", voting)
}

func TestAHiddenNodeBindsNoPortForPeers(t *testing.T) {
	c := newCluster(t, 1, 0)
	taken := must.Get(net.Listen("tcp", c.homes[0].Config.Peers.Listen))
	defer taken.Close()
	c.homes[0].Config.Peers.Hidden = true
	c.startAnchor()
	c.start(0)
	await(c, 0, "/v1/status", voting)
}

func TestAnchoringGoesOnBehindAProxyThatLimitsBodies(t *testing.T) {
	c := newCluster(t, 1, 0)
	var held atomic.Bool
	held.Store(true)
	anchor := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.plan.AnchorURL())))
	anchor.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 2000 || (r.URL.Path == "/v1/proofs" && held.Load()) {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		anchor.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	c.homes[0].Config.Anchor.URL = proxy.URL
	c.startAnchor()
	c.start(0)
	await(c, 0, "/v1/status", func(s api.Status) bool { return s.Height > 30 })
	held.Store(false)
	await(c, 0, "/v1/status", func(s api.Status) bool { return s.FinalHeight > 30 })
}

func TestANodeThatWasUpgradedAloneSaysSo(t *testing.T) {
	c := newCluster(t, 2, 0)
	older := httptest.NewUnstartedServer(nil)
	must.Pass(t, older.Listener.Close())
	older.Listener, older.TLS = must.Get(net.Listen("tcp", c.homes[1].Config.Peers.Listen)), &tls.Config{NextProtos: []string{"kestrel/2"}}
	older.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	older.StartTLS()
	defer older.Close()
	c.startAnchor()
	c.start(0)
	await(c, 0, "/v1/overview", func(o httpapi.Overview) bool {
		return o.Release != "" && warns(o, "other_release")
	})
}
