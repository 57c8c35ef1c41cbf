package prove_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestCustodyIsGivenOnlyForACarryAndWithAFreshLog(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	if n.Prove.Custody() != nil {
		t.Fatal("it has custody with no carry")
	}
	c.RaiseFork()
	c.ReadAnchor()
	c.Until("custody", func() bool { return n.Prove.Custody() != nil })
	n.Restart()
	c.Wait(time.Second)
	if n.Prove.Custody() != nil {
		t.Fatal("it signs for a fork that it may have left")
	}
	n.ShowHead()
	c.Until("custody again", func() bool { return n.Prove.Custody() != nil })
}

func TestAProofStartsAfterTheCheckpoint(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	c.Write(c.Log, c.Now, anchor.Entry{Proof: new(n.Chain.Head())})
	c.ReadAnchor()
	n.Proofs = nil
	c.Until("this node's turn", func() bool { return len(n.Proofs) > 0 })
	if from := n.Proofs[0][0].Header.Height; from != 3 || n.Prove.Failed == 0 {
		t.Errorf("the proof starts at %d, and %d have failed", from, n.Prove.Failed)
	}
}
