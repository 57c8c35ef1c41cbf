package basis_test

import (
	"math"
	"testing"

	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestOnlyTheForkBlockFollowsTheCheckpointOfANewFork(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	if err := n.Height.CheckNext(c.Log.Child(n.Chain.Head(), 0)); err != nil || n.Height.Carrying() {
		t.Fatalf("before the reset a child gives %v", err)
	}
	c.RaiseFork()
	n.ReadAnchor()
	b := n.Height.Basis
	child, forkBlock := b.CheckNext(c.Log.Child(n.Chain.Head(), 0)), b.CheckNext(b.ForkBlock())
	if child == nil || forkBlock != nil || !b.Carrying() || b.SettledAt(1) != 1 {
		t.Errorf("after it a child gives %v, and the fork block %v", child, forkBlock)
	}
}

func TestAnArchiveServesOnlyIfItCanBeRead(t *testing.T) {
	none, kept := basis.Archive{Taken: func() uint64 { return math.MaxUint64 }}, basis.Archive{Taken: func() uint64 { return 7 }}
	if (basis.Archive{}).Kept() || none.Kept() || !kept.Kept() || kept.Serves() != 0 {
		t.Fatal("an archive is misjudged")
	}
	kept.Read = func(wire.Want) (wire.Subject, error) { return nil, store.ErrNotFound }
	if kept.Serves() != 7 {
		t.Errorf("it serves up to batch %d", kept.Serves())
	}
}
