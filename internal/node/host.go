package node

import (
	"context"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/wallclock"
)

// A Host is another program that runs a node inside itself, and stands between its replica and the world.
type Host interface {
	// Wrap may replace the Env, the Observer and the Verifier that the replica is about to be given. The API gets that Verifier too.
	Wrap(*replica.Config)
	// Heard is shown each message before the replica is, on the loop.
	Heard(from chain.Key, m *wire.Message)
}

// RunIn is Run inside a host.
func RunIn(ctx context.Context, h *home.Node, host Host) error {
	return runOn(ctx, h, wallclock.New(machineClock()), host)
}

// alone is the host of a node that is a program by itself.
type alone struct{}

func (alone) Wrap(*replica.Config)           {}
func (alone) Heard(chain.Key, *wire.Message) {}
