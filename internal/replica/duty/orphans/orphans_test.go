package orphans_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestTheCarryLeadsToTheOldTipAndKeepsItsPayments(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	c.Pay(n)
	c.AwaitBlocks(2)
	tip := n.Chain.Head().Tip
	c.RaiseFork()
	c.ReadAnchor()
	c.Loses = replicatest.LosesVotes(chain.Prevote)
	c.Wait(time.Second)
	if n.Orphans.CarryEnd() != tip || n.Orphans.CarryHeld() != tip.Seq || n.Orphans.Report().Orphans[0].Header.Tip != tip {
		t.Fatalf("the carry ends at %v, and the old tip was %v", n.Orphans.CarryEnd(), tip)
	}
	c.Loses = nil
	c.Until("the carry's end", func() bool { return n.Status().Carry == nil })
	if _, found := n.Chain.Between(tip, n.Chain.Head().Tip); found != chainstate.Linked {
		t.Error("the new fork has parted from the old tip")
	}
}
