package test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// A fault reports whether it has dealt with a request.
type fault func(w http.ResponseWriter, r *http.Request) bool

// A gate passes everything on to a real server, but for what its fault takes.
type gate struct {
	url     string
	handler http.Handler
	fault   atomic.Value
}

func newGate(t *testing.T, behind string) *gate {
	g, proxy := new(gate), httputil.NewSingleHostReverseProxy(must.Get(url.Parse(behind)))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	g.set(noFault)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g.fault.Load().(fault)(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	g.url, g.handler = server.URL, server.Config.Handler
	return g
}

func (g *gate) set(f fault) { g.fault.Store(f) }

func noFault(http.ResponseWriter, *http.Request) bool { return false }

func outage(http.ResponseWriter, *http.Request) bool { panic(http.ErrAbortHandler) }

func losingPosts(w http.ResponseWriter, r *http.Request) bool {
	return r.Method == http.MethodPost && outage(w, r)
}
