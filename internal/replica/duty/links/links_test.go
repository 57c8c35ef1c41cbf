package links_test

import (
	"testing"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestALeaverIsNeededUntilTheNewSetHasAnchoredPayments(t *testing.T) {
	c := replicatest.Running(t)
	n, leaver := c.Nodes[0], c.Nodes[3]
	if leaver.Links.StillNeeded() {
		t.Fatal("a member counts as a leaver")
	}
	c.Register(3, 0)
	c.ReadAnchor()
	c.Until("the new set", func() bool { return leaver.Height.Set.Len() == 3 })
	c.AwaitBlocks(2)
	if !leaver.Links.StillNeeded() || len(leaver.Links.Candidates()) != 3 {
		t.Fatal("it may stop though a reset would need it")
	}
	c.Until("leave to stop", func() bool {
		c.Pay(n)
		c.AwaitBlocks(1)
		c.Write(c.Log, c.Now, anchor.Entry{Proof: new(n.Chain.Head())})
		c.ReadAnchor()
		return !leaver.Links.StillNeeded()
	})
}
