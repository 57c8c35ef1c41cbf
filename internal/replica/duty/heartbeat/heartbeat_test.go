package heartbeat_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestALostVoteIsRepeatedWithinItsRound(t *testing.T) {
	c := replicatest.Running(t)
	c.Loses = replicatest.LosesVotes(chain.Precommit)
	c.Until("precommits", func() bool { return len(c.Nodes[0].Height.Mine) == 2 })
	c.Loses = nil
	c.AwaitBlocks(1)
	if extra := c.Nodes[0].Vote.ExtraRounds; extra != 0 {
		t.Errorf("it took %d more rounds", extra)
	}
}

func TestPingsGoOnlyWhileBlocksAreLate(t *testing.T) {
	c := replicatest.Running(t)
	n, isPing := c.Nodes[0], func(m *wire.Message) bool { return m.Ping != 0 }
	n.Sent = nil
	c.AwaitBlocks(3)
	if n.Count(isPing) > 0 {
		t.Fatal("it pings on a healthy chain")
	}
	c.Loses = func(_, _ *replicatest.Node, m *wire.Message) bool { return m.Proposal != nil }
	c.Until("a ping and an answer", func() bool {
		return n.Count(isPing) > 0 && n.Count(func(m *wire.Message) bool { return m.Pong != 0 }) > 0
	})
}
