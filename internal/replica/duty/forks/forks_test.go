package forks_test

import (
	"testing"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestAResetAndARestartBothDiscardTheBlocksAndKeepTheBatches(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	checkpoint := n.Chain.Head()
	c.Write(c.Log, c.Now, anchor.Entry{Proof: &checkpoint})
	c.AwaitBlocks(2)
	orphan := n.Chain.Head()
	c.Loses = func(_, _ *replicatest.Node, _ *wire.Message) bool { return true }
	c.RaiseFork()
	for i, event := range []func(){n.ReadAnchor, n.Restart} {
		event()
		_, kept := n.Chain.Block(orphan.Height)
		if n.Forks.Fork() != 1 || n.Chain.Head() != checkpoint || kept || n.Forks.Resets != uint64(1-i) {
			t.Errorf("after event %d it is on fork %d at %+v", i, n.Forks.Fork(), n.Chain.Head())
		}
		if !n.Chain.Batch(orphan.Tip.ID).OnDisk() || n.Orphans.Report().Orphans[0].Header != orphan {
			t.Errorf("after event %d it has lost the orphan", i)
		}
	}
}

func TestAnAnchoredBlockThatContradictsTheChainStopsTheNode(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	rival := n.Chain.Head()
	rival.Tip.ID[0]++
	c.Write(c.Log, c.Now, anchor.Entry{Proof: &rival})
	n.ReadAnchor()
	if _, err := n.Step(c.Now); err == nil {
		t.Error("it goes on")
	}
}

func TestAKillBetweenSavingAProofAndItsBlockLeavesNoHole(t *testing.T) {
	for name, killed := range map[string]bool{"killed": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			c := replicatest.Running(t)
			ahead, n := c.Nodes[0], c.Nodes[1]
			c.Loses = func(_, to *replicatest.Node, _ *wire.Message) bool { return to == n }
			c.AwaitBlocks(2)
			missed := ahead.Chain.Head()
			c.Write(c.Log, c.Now, anchor.Entry{Proof: &missed})
			n.Killed = func() bool { return killed && n.Poll.Copy.Saved() == c.Log.Len() }
			n.ReadAnchor()
			c.Settle()
			if b, _ := n.Chain.Block(missed.Height); b.Saved == killed || n.Poll.Copy.Saved() != c.Log.Len() {
				t.Fatalf("it ended at another point: the block is saved: %v", b.Saved)
			}
			n.Restart()
			c.Loses = nil
			n.ShowHead()
			c.Until("it to catch up", func() bool { return n.Status().Height > missed.Height+2 })
			later := n.Chain.Head()
			c.Write(c.Log, c.Now, anchor.Entry{Proof: &later})
			c.ReadAnchor()
			n.Restart()
			for height := later.Height; height > 0; height-- {
				if _, kept := n.Chain.Block(height); !kept {
					t.Errorf("block %d is not on its disk; the proof was of block %d", height, missed.Height)
				}
			}
		})
	}
}
