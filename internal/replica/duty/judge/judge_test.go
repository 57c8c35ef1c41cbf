package judge_test

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestABlockIsValidOnlyWithItsBatchInHand(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	head := n.Chain.Head()
	judge := func(tip chain.BatchRef) consensus.Verdict {
		block := c.Log.Child(head, 0)
		block.Tip = tip
		n.Height.Evidence.AddCandidate(block)
		n.Judge.ForgetWanted()
		return n.Judge.Valid(block.Hash())
	}
	if got := n.Judge.Valid(chain.Hash{1}); got != consensus.Undecided {
		t.Errorf("an unknown block gets %v", got)
	}
	if got := judge(head.Tip); got != consensus.Accept {
		t.Errorf("an idle block gets %v", got)
	}
	next, astray := chain.BatchHeader{Seq: head.Tip.Seq + 1, Parent: head.Tip.ID, Count: 1}, chain.BatchHeader{Seq: head.Tip.Seq + 1, Count: 1}
	n.Chain.Note(next)
	n.Chain.Note(astray)
	if got := judge(next.Ref()); got == consensus.Accept || got == consensus.Refuse || n.Judge.Wanted() != next.Ref() {
		t.Errorf("a missing batch gets %v, and %v is wanted", got, n.Judge.Wanted())
	}
	n.Chain.Refuse(next.ID())
	if invalid, apart := judge(next.Ref()), judge(astray.Ref()); invalid != consensus.Refuse || apart != consensus.Refuse {
		t.Errorf("an invalid batch gets %v, and one with another parent %v", invalid, apart)
	}
}

func TestABatchThatIsDatedAheadIsNotWelcome(t *testing.T) {
	for lead, want := range map[time.Duration]consensus.Verdict{0: consensus.Accept, time.Hour: consensus.Refuse} {
		c := replicatest.Running(t)
		proposer := c.Proposer(0)
		n := c.Others(proposer)[0]
		head := n.Chain.Head()
		p := &wire.Proposal{Header: c.Log.Child(head, 0), Batch: &chain.BatchHeader{Seq: head.Tip.Seq + 1, Parent: head.Tip.ID, Time: c.Now.Add(lead), Count: 1}}
		p.Header.Tip = p.Batch.Ref()
		p.Signature = c.Key(slices.Index(c.Nodes, proposer)).Sign(p.Vote().Digest(c.ID))
		n.Receive(proposer.ID, wire.About(wire.Round{Proposal: p}))
		c.Settle()
		if got := n.Judge.Welcome(0); got != want {
			t.Errorf("%s ahead, it gets %v", lead, got)
		}
	}
}
