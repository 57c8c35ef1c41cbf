package publish_test

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestClientsHearOfAResetOnceAQuorumHasItAndBeforeItsBlocks(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	c.Loses = func(_, _ *replicatest.Node, m *wire.Message) bool { return len(m.Entries) > 0 }
	c.RaiseFork()
	n.ReadAnchor()
	c.Wait(time.Second)
	want := []string{"block 0/1", "block 0/2", "doubt above 0", "reset 0 to 1", "block 1/1"}
	if !slices.Equal(n.Told, want[:3]) {
		t.Fatalf("alone on the new fork, it told %q", n.Told)
	}
	c.ReadAnchor()
	c.AwaitBlocks(1)
	if !slices.Equal(n.Told[:5], want) {
		t.Errorf("it told %q", n.Told)
	}
}

func TestANodeThatStartsOnAnUntoldResetWaitsForTheQuorum(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	c.Loses = func(_, _ *replicatest.Node, m *wire.Message) bool { return len(m.Entries) > 0 }
	c.RaiseFork()
	n.ReadAnchor()
	n.Restart()
	n.ShowHead()
	c.Wait(time.Second)
	if !n.Publish.StartedOnUntoldReset() || n.Status().Ready {
		t.Fatalf("it answers clients, and has told %q", n.Told)
	}
	c.ReadAnchor()
	c.Until("readiness", func() bool { return n.Status().Ready })
}
