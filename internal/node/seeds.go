package node

import (
	"context"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/replica/follow"
)

const seedRetry = 5 * time.Second

func (n *node) treeSettings(links *mesh.Mesh) follow.Settings {
	peers := &n.home.Config.Peers
	settings := follow.Settings{
		Address: peers.Dialable(), Hidden: peers.Hidden, Secret: newChallenge(), SourceOf: func(peer chain.Key) string { return string(links.SourceOf(peer)) },
	}
	for _, p := range peers.Extra {
		settings.Friends = append(settings.Friends, chain.Validator{Key: p.Key, Address: p.Address})
	}
	return settings
}

// findSeed tells the replica which node is at an address. It need not be trusted, so any key will do.
func (n *node) findSeed(ctx context.Context, address string) {
	for warned := false; ctx.Err() == nil; warned = true {
		key, err := n.env.Identify(ctx, address)
		if err == nil {
			n.loop.post(func() { n.loop.replica.Tree.Seed(key, address) })
			return
		}
		if !warned {
			n.log.Warn("can't reach a node in peers.seeds; still trying", "address", address, "cause", err)
		}
		_ = wait.For(ctx, wait.Jitter(seedRetry))
	}
}
