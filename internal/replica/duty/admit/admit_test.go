package admit_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestARegistrationWaitsWhileItsSetHasNoLiveQuorum(t *testing.T) {
	for stake, want := range map[chain.Stake]uint64{10: 1, 1000: 0} {
		c := replicatest.Running(t)
		n := c.Nodes[0]
		c.Register(4, stake)
		c.ReadAnchor()
		if n.Admit.Child(false).Cursor != 0 {
			t.Error("it would propose what no quorum is known to have read")
		}
		for _, other := range c.Others(n) {
			other.Heart.Beat()
		}
		c.Settle()
		cursor, allowed := n.Admit.Child(false).Cursor, n.Admit.Allows(c.Log.Child(n.Chain.Head(), 1), 0)
		if cursor != 0 || allowed != (want == 1) {
			t.Errorf("for an absent joiner with stake %d it proposes cursor %d, and allows 1: %t", stake, cursor, allowed)
		}
		// The joiner has now had its time to link.
		if c.Wait(12 * time.Second); n.Chain.Head().Cursor != want {
			t.Errorf("for an absent joiner with stake %d the chain is at cursor %d", stake, n.Chain.Head().Cursor)
		}
	}
}
