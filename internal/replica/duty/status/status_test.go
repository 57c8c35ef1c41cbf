package status_test

import (
	"testing"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestAStatusShowsALostValidator(t *testing.T) {
	c := replicatest.Running(t)
	n, lost := c.Nodes[0], c.Nodes[1]
	n.PeerDown(lost.ID)
	s := n.Report.Status()
	if !s.Ready || !s.Voting || s.Height != 2 || s.Peers != 2 || s.StakeByFork[0] != 300 || s.Counters.Blocks != 2 {
		t.Errorf("the status is %+v", s)
	}
	for _, v := range n.Report.Validators() {
		if isLost := v.Key == lost.ID; v.Linked == isLost || (v.LostAt != 0) != isLost || v.LastVote != 2 {
			t.Errorf("it shows %+v", v)
		}
	}
}

func TestOneValidatorCannotMakeANodeSeemBehindTheAnchor(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	for i, want := range []uint64{0, 8} {
		n.Receive(c.Nodes[i+1].ID, wire.News{Status: &wire.Status{Entries: c.Log.Len() + 8}}.Alone())
		if got := n.Report.EntriesBehind(); got != want {
			t.Errorf("on the word of %d it is %d behind", i+1, got)
		}
	}
}
