package courier_test

import (
	"testing"

	"harbor.example/kestrel/internal/replica/duty/courier"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestAPaymentAtAnyNodeIsInTheNextBlock(t *testing.T) {
	c := replicatest.Running(t)
	for i, n := range c.Nodes {
		c.Pay(n)
		c.AwaitBlocks(1)
		if paid := n.Publish.Payments; paid != uint64(i+1) {
			t.Fatalf("%d payments have committed, of %d", paid, i+1)
		}
	}
}

func TestOffersPassOverAProposerThatIsGone(t *testing.T) {
	c := replicatest.Running(t)
	gone := c.Proposer(0)
	n := c.Others(gone)[0]
	turns := courier.Turns{Current: &n.Height, Progress: &n.Progress}
	before := turns.FirstUp(n.Height.Number, 0)
	n.PeerDown(gone.ID)
	if after := turns.FirstUp(n.Height.Number, 0); before != gone.ID || after != c.Proposer(1).ID {
		t.Errorf("they went to %s, and then to %s", before, after)
	}
}
