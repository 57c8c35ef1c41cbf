package client

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// BenchmarkReadADayOfLog is what a new process pays before its first committed outcome, for each day of the chain's age.
func BenchmarkReadADayOfLog(b *testing.B) {
	const proofs = 24 * time.Hour / (2 * time.Second)
	world, dir, now := anchortest.New(1, 1, time.Hour), disk.NewMemory(), chain.TimeOf(time.Now())
	authority, err := authority.Open(world.Genesis, world.Anchor, keys.Verifier{}, dir, now)
	must.Pass(b, err)
	for range proofs {
		must.Pass(b, authority.Prove(now, world.Run(authority.Log(), authority.Log().Checkpoint(), 0, 1)))
	}
	must.Pass(b, authority.Close())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Pass(b, err)
	go func() {
		_ = server.Serve(b.Context(), listener, server.Config{
			Genesis: world.Genesis, Key: world.Anchor, Token: "token", Dir: dir, Alone: true, Log: slog.New(slog.DiscardHandler),
		}) // a failure shows below
	}()
	for b.Loop() {
		url := listener.Addr().String()
		c, err := New(Config{Genesis: world.Genesis, Anchor: url, Nodes: []string{url}})
		must.Pass(b, err)
		_, err = c.takeFreshLog(b.Context())
		must.Pass(b, err)
		c.Close()
	}
}
