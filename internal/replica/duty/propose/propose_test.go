package propose_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestOneProposalGoesOutWhenTheBlockIsDue(t *testing.T) {
	c := replicatest.Running(t)
	n, proposes := c.Proposer(0), func(m *wire.Message) bool { return m.Proposal != nil }
	n.Sent, c.Loses = nil, replicatest.LosesVotes(chain.Prevote)
	c.Until("a proposal", func() bool { return n.Count(proposes) > 0 })
	if late := c.Now.Sub(n.Height.Due); late < 0 || late > replicatest.Tick {
		t.Errorf("it is %s late", late)
	}
	c.Wait(300 * time.Millisecond)
	if n.Count(proposes) != 1 {
		t.Errorf("it sent %d", n.Count(proposes))
	}
}

func TestAFailedRoundsPaymentIsInTheNextProposal(t *testing.T) {
	c := replicatest.Running(t)
	failing := c.Proposer(0)
	n := c.Others(failing)[0]
	c.Loses = func(from, _ *replicatest.Node, m *wire.Message) bool { return from == failing && m.Proposal != nil }
	c.Pay(n)
	c.AwaitBlocks(1)
	if n.Vote.ExtraRounds != 1 || n.Publish.Payments != 1 {
		t.Errorf("after %d more rounds, %d payments have committed", n.Vote.ExtraRounds, n.Publish.Payments)
	}
}
