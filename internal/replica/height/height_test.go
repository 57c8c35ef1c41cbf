package height_test

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestBackersAreTheProposerAndThoseWhosePrevotesCame(t *testing.T) {
	c := replicatest.Running(t)
	proposer := c.Proposer(0)
	n, heard, unheard := c.Others(proposer)[0], c.Others(proposer)[1], c.Others(proposer)[2]
	c.Loses = func(from, _ *replicatest.Node, m *wire.Message) bool { return len(m.Votes) > 0 && from != heard }
	c.Until("a proposal", func() bool { return n.Height.ProposalAt(0) != nil })
	tip := n.Height.ProposalAt(0).Signed.Header.Tip
	backs, prevoted := n.Height.BackersOf(tip), n.Height.PrevotersOf(0)
	for peer, want := range map[*replicatest.Node][2]bool{proposer: {true, false}, heard: {true, true}, unheard: {}} {
		if got := [2]bool{backs(n.Peers.Get(peer.ID)), prevoted(peer.ID)}; got != want {
			t.Errorf("backs and prevoted are %v, want %v", got, want)
		}
	}
	if !n.Height.IsInPlay(tip) || n.Height.IsInPlay(n.Chain.Head().Tip) {
		t.Error("the proposed batch is not the one in play")
	}
}

func TestPartsAreTakenOnlyForNearTurns(t *testing.T) {
	c := replicatest.Running(t)
	h := &c.Nodes[0].Height
	for at, want := range map[chain.Position]bool{
		{Height: 3}: true, {Height: 5, Round: 3}: true, {Height: 3, Round: 4}: false, {Height: 6}: false, {Height: 2}: false, {Fork: 1, Height: 3}: false,
	} {
		if got := slices.ContainsFunc(c.Nodes, func(n *replicatest.Node) bool { return h.Proposes(n.ID, at) }); got != want {
			t.Errorf("at %+v someone proposes: %t", at, got)
		}
	}
}
