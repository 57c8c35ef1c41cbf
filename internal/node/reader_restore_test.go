package node

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func TestNodesHandTheLogBackToAnAnchorThatLostItsDisk(t *testing.T) {
	c := newCluster(t, 2, 0)
	startEmpty := func() (stop func()) {
		listener := must.Get(net.Listen("tcp", c.plan.Anchor.Listen))
		return c.background(func(ctx context.Context) error {
			return server.Serve(ctx, listener, server.Config{
				Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Token: c.plan.Token, Dir: disk.NewMemory(), Log: slog.New(slog.DiscardHandler),
			})
		})
	}
	stopAnchor, stopNode := startEmpty(), c.start(0)
	c.start(1)
	await(c, 0, "/v1/status", voting)
	await(c, 0, c.pay(0, 0), final)

	stopAnchor()
	stopNode()
	startEmpty()
	c.start(0)
	await(c, 0, "/v1/status", voting)
	await(c, 0, c.pay(0, 1), final)
}
