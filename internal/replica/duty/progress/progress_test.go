package progress_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestAValidatorIsUpThenLaggingThenGone(t *testing.T) {
	c := replicatest.Running(t)
	n, other := c.Nodes[0], c.Nodes[1]
	expect := func(want consensus.Presence) {
		t.Helper()
		if got := n.Progress.Presence(other.ID); got != want || n.Progress.Live(other.ID) != (want == consensus.Up) {
			t.Errorf("its presence is %v, want %v", got, want)
		}
	}
	expect(consensus.Up)
	other.Restart()
	c.Settle()
	expect(consensus.Lagging)
	n.PeerDown(other.ID)
	expect(consensus.Gone)
}

func TestAProposedBatchCountsAsHeld(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	before := n.Progress.Held()
	c.Loses = replicatest.LosesVotes(chain.Prevote)
	c.Until("a proposal", func() bool { return n.Height.ProposalAt(0) != nil })
	if tip := n.Chain.Head().Tip.Seq; before != tip || n.Progress.Held() != tip+1 {
		t.Errorf("with the tip at %d it held %d, and then %d", tip, before, n.Progress.Held())
	}
}
