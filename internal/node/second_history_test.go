//go:build faults

package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/replica"
)

func TestARunningNodeReportsAnAnchorThatLostItsHistory(t *testing.T) {
	c, kept := newCluster(t, 1, 1), disk.NewMemory()
	// Shown the node's log, the anchor itself would notice, and stop.
	c.throughProxy(func(anchor *httputil.ReverseProxy) http.Handler {
		calls := http.NewServeMux()
		calls.Handle("/", anchor)
		calls.Handle("POST /v1/log", http.NotFoundHandler())
		return calls
	})
	serve := func(dir disk.Dir) (stop func()) {
		listener := must.Get(net.Listen("tcp", c.plan.Anchor.Listen))
		return c.background(func(ctx context.Context) error {
			return server.Serve(ctx, listener, server.Config{
				Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Token: c.plan.Token, Dir: dir, Alone: true, Log: slog.New(slog.DiscardHandler),
			})
		})
	}
	stop := serve(kept)
	stopValidator := c.start(0)
	c.start(1)
	await(c, 1, "/v1/status", func(s api.Status) bool { return s.FinalHeight > 0 })
	stopValidator()
	stop()
	stop = serve(disk.NewMemory())
	await(c, 1, "/v1/overview", func(s replica.Status) bool { return s.AnchorFault != "" })
	stop()
	serve(kept)
	await(c, 1, "/v1/overview", func(s replica.Status) bool { return s.AnchorFault == "" })
}
