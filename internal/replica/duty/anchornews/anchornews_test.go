package anchornews_test

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestAnEntryReachesPeersThatDoNotPoll(t *testing.T) {
	c := replicatest.Running(t)
	c.Register(4, 1)
	c.Nodes[0].ReadAnchor()
	c.Settle()
	for i, n := range c.Nodes {
		if n.Anchor().Len() != c.Log.Len() {
			t.Errorf("node %d lacks it", i)
		}
	}
}

func TestAForgerIsNotHeardForAWhile(t *testing.T) {
	c := replicatest.Running(t)
	n, forger := c.Nodes[0], c.Nodes[1]
	c.Register(4, 1)
	sound := c.Log.Entries(n.Anchor().Len(), 1)
	forged := slices.Clone(sound)
	forged[0].Signature[0]++
	n.Receive(forger.ID, wire.News{Entries: forged}.Alone())
	for _, want := range []uint64{0, 1} {
		n.Receive(forger.ID, wire.News{Entries: sound}.Alone())
		if got := n.Anchor().Registrations(); got != want {
			t.Fatalf("it has %d registrations, want %d", got, want)
		}
		c.Wait(2 * time.Second)
	}
}
