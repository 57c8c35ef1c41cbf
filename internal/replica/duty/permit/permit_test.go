package permit_test

import (
	"testing"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestNothingIsSignedBeforeAFreshHead(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[3]
	n.Restart()
	c.AwaitBlocks(2)
	if n.Permit.FreeToSign() || n.Count(func(m *wire.Message) bool { return len(m.Votes) > 0 }) > 0 {
		t.Fatal("it signs with a log that may be stale")
	}
	n.ShowHead()
	c.Until("leave to vote", n.Permit.Voting)
}

func TestAResetCountsAsSavedOnlyOnDiskAndWithAQuorum(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	c.Loses = func(_, _ *replicatest.Node, m *wire.Message) bool { return len(m.Entries) > 0 }
	c.RaiseFork()
	n.ReadAnchor()
	if !n.Permit.SavedReset().IsZero() {
		t.Fatal("it counts an entry that is not written yet")
	}
	for i, reader := range c.Nodes[:3] {
		reader.ReadAnchor()
		c.Wait(replicatest.Tick)
		if got := n.Permit.QuorumHasSavedReset(); got != (i == 2) {
			t.Errorf("with %d of four, a quorum has saved it: %t", i+1, got)
		}
	}
}
