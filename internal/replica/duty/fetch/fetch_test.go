package fetch_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestANodeThatWasCutOffPullsWhatItMissed(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[3]
	c.Loses = func(from, to *replicatest.Node, _ *wire.Message) bool { return from == n || to == n }
	c.Pay(c.Nodes[0])
	c.AwaitBlocks(3)
	c.Loses = nil
	c.Until("the payment", func() bool { return n.Publish.Payments == 1 })
	if n.Fetch.Pulled != 1 {
		t.Errorf("it pulled %d batches, and only one had a body", n.Fetch.Pulled)
	}
}

func TestABodyThatNobodyAskedForIsNotChecked(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	batch := &chain.Batch{Header: chain.BatchHeader{Seq: 9, Count: 1}, Body: make([]byte, chain.EntrySize)}
	n.Chain.Note(batch.Header)
	n.Receive(c.Nodes[1].ID, wire.About(wire.Batch{Whole: batch}))
	if stage := n.Chain.Batch(batch.Header.ID()).Stage; stage != chainstate.Missing || n.Fetch.Wants(batch.Header.Ref()) {
		t.Errorf("its stage is %v", stage)
	}
}
