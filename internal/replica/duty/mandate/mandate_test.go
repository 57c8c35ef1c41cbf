package mandate_test

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestAChangeOfTheFeeIsMadeOnlyOnceItHasBegun(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	id := c.Enact(c.Log, c.Now, chain.Settings{"fee": "2"}, 0)
	c.ReadAnchor()
	c.AwaitBlocks(2)
	if _, due := n.Mandates.DueChange(); due || n.Mandates.MayBeDue() || n.Pool.Rules().Fee != 1 {
		t.Fatal("a change that a restore could lose is due")
	}
	c.Write(c.Log, c.Now, anchor.RuleStep{ID: id}.Entry(anchor.RulesBegun))
	c.ReadAnchor()
	c.Until("the new fee", func() bool { return n.Pool.Rules().Fee == 2 })
	if _, due := n.Mandates.DueChange(); due {
		t.Error("it is due a second time")
	}
}

func TestALongerLogPardonsOnlyTheBatchesThatLackedItsEntries(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	early, bad := chain.BatchHeader{Seq: 8, Count: 1}, chain.BatchHeader{Seq: 9, Count: 1}
	for batch, cause := range map[chain.BatchHeader]error{early: store.ErrNotEnacted, bad: errors.New("a wrong root")} {
		n.Chain.Note(batch)
		n.Chain.Refuse(batch.ID())
		n.Mandates.NoteInvalid(batch.Ref(), cause)
	}
	if !n.Mandates.Doubts(early.ID()) || n.Mandates.Doubts(bad.ID()) {
		t.Fatal("it doubts the wrong batch")
	}
	c.Enact(c.Log, c.Now, chain.Settings{"fee": "2"}, 0)
	n.ReadAnchor()
	c.Settle()
	if n.Chain.Batch(early.ID()).Stage == chainstate.Invalid || n.Chain.Batch(bad.ID()).Stage != chainstate.Invalid || n.Mandates.Retrying() {
		t.Error("it pardons the wrong batch")
	}
}

// The anchor's clock is ahead, so the repair's date comes late to the batches.
func TestAMistakeThatIsRepairedAfterItsDateIsNeverMade(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	ahead := c.Now.Add(5 * time.Second)
	mistake, repair := c.Enact(c.Log, c.Now, chain.Settings{"fee": "90"}, 0), c.Enact(c.Log, ahead, chain.Settings{"fee": "2"}, 0)
	for _, id := range []chain.Hash{mistake, repair} {
		c.Write(c.Log, ahead, anchor.RuleStep{ID: id}.Entry(anchor.RulesBegun))
	}
	c.ReadAnchor()
	c.Until("a new fee", func() bool { return n.Pool.Rules().Fee != 1 })
	if fee := n.Pool.Rules().Fee; fee != 2 {
		t.Errorf("the fee is %d", fee)
	}
}
