package devnettest

import (
	"log/slog"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/peer/wire"
)

// SignTwice links to node 0 as a validator that is not running, and sends it conflicting votes until noticed reports true.
func (n *Net) SignTwice(validator int, noticed func() bool) {
	key, chainID, witness := n.plan.Nodes[validator].Key, n.Genesis.ChainID(), n.plan.Nodes[0]
	links, err := mesh.Start(mesh.Config{Key: mesh.Identity(key), ChainID: chainID, MaxBatch: n.Genesis.MaxBatch, Log: slog.New(slog.DiscardHandler)})
	must.Pass(n.t, err)
	defer links.Close()
	links.Connect([]chain.Validator{{Key: witness.Key.Public(), Address: witness.Peers.Public}})
	Eventually(n.t, "the double signing noticed", func() bool {
		links.Drain(func(mesh.Event) {})
		status, err := n.Status(n.Context, 0)
		must.Pass(n.t, err)
		var votes []chain.Vote
		for _, value := range []chain.Hash{{1}, {2}} {
			ballot := chain.Ballot{Position: chain.Position{Fork: status.Fork, Height: status.Height + 1, Step: chain.Prevote}, Value: value}
			votes = append(votes, chain.Vote{Ballot: ballot, Signature: key.Sign(ballot.Digest(chainID))})
		}
		links.Send(witness.Key.Public(), &wire.Message{Votes: votes})
		return noticed()
	})
}
