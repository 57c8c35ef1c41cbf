package vote_test

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestOnlyACertificateThatFollowsTheHeadMovesIt(t *testing.T) {
	c := replicatest.Running(t)
	set := c.Log.SetAt(0)
	n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *replicatest.Node) bool { return n.ID == set.At(3).Key })]
	certs := c.Run(c.Log, n.Chain.Head(), 0, 2)
	for i := range certs {
		c.Sign(&certs[i], set, 3) // without this node
	}
	n.Vote.Commit(certs[1])
	if n.Height.Number != 3 {
		t.Fatal("it skipped a block")
	}
	n.Vote.Commit(certs...)
	if n.Height.Number != 5 || n.Vote.MissedBlocks != 2 {
		t.Errorf("it is at height %d, and has missed %d blocks", n.Height.Number, n.Vote.MissedBlocks)
	}
}

func TestAVoteForTheNextHeightCountsOnceTheNodeIsThere(t *testing.T) {
	c := replicatest.Running(t)
	n, voter := c.Nodes[0], c.Key(1)
	early := chain.Vote{Ballot: chain.Ballot{Position: chain.Position{Height: 4, Step: chain.Prevote}}}
	early.Signature = voter.Sign(early.Digest(c.ID))
	n.Receive(voter.Public(), wire.News{Votes: []chain.Vote{early}}.Alone())
	n.Vote.Commit(c.Run(c.Log, n.Chain.Head(), 0, 1)...)
	seat, _ := n.Height.Set.Index(voter.Public())
	if got, _ := n.Height.Tally.Cast(seat, early.Position); got != early {
		t.Errorf("the tally has %+v", got)
	}
}
