package ready_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestANodeSaysWhatItWaitsForAndCountsEachCutOff(t *testing.T) {
	c := replicatest.New(t)
	n := c.Nodes[0]
	c.Wait(time.Second)
	if waiting := n.Ready.Waiting(n.Ready.View()); waiting != "a fresh answer from the anchor" || n.Ready.State().Ready {
		t.Fatalf("it waits for %q", waiting)
	}
	for _, n := range c.Nodes {
		n.ShowHead()
	}
	c.Until("readiness", func() bool { return n.Ready.State().Ready && !n.Ready.State().CutOff })
	before := n.Ready.CutOffs
	c.Loses = func(_, to *replicatest.Node, _ *wire.Message) bool { return to == n }
	c.Until("a cut-off", func() bool { return n.Ready.State().CutOff })
	c.Wait(time.Second)
	if n.Ready.CutOffs != before+1 {
		t.Errorf("it counted %d", n.Ready.CutOffs-before)
	}
}
