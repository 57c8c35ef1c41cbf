package anchor_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
)

var slower = chain.Settings{"block_interval": "2s"}

func begunLog(c *anchortest.Chain) *anchor.Log {
	log := anchor.NewLog(c.Genesis)
	c.Write(log, start, anchor.Entry{Epoch: &anchor.Epoch{Ends: start.Add(c.Genesis.Epoch)}})
	return log
}

func TestTheAnchorsKeyAloneChangesNoRule(t *testing.T) {
	c := anchortest.New(6, 9, epoch)
	step := func(kind anchor.Kind, id chain.Hash, approvals ...chain.Approval) anchor.Entry {
		return anchor.RuleStep{ID: id, Approvals: approvals}.Entry(kind)
	}
	quorum := func(id chain.Hash) []chain.Approval { return c.Approvals(id, c.Genesis.Set(), 5) }
	for name, theft := range map[string]struct {
		write   func(log *anchor.Log, open chain.Hash) (last anchor.Entry)
		refusal string
	}{
		"exactly two-thirds": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			return step(anchor.RulesEnacted, id, quorum(id)[:4]...)
		}, "stake of 400 in 600"},
		"one key many times": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			return step(anchor.RulesEnacted, id, slices.Repeat(quorum(id)[:1], 6)...)
		}, "stake of 100 in 600"},
		"a forged approval": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			approvals := quorum(id)
			approvals[4].Signature = chain.Approve(id, c.Anchor).Signature
			return step(anchor.RulesEnacted, id, approvals...)
		}, "is not signed by that key"},
		"stake that is only posted": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			c.Write(log, start, anchor.Entry{Registration: new(c.Registration(7, 9000, 0))})
			return step(anchor.RulesEnacted, id, chain.Approve(id, c.Key(7)))
		}, "stake of 0 in 600"},
		"a set that has been replaced": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			c.Write(log, start, anchor.Entry{Registration: new(c.Registration(7, 9000, 0))})
			c.Write(log, start, anchor.Entry{Proof: new(log.Child(log.Checkpoint(), 1))})
			return step(anchor.RulesEnacted, id, quorum(id)...)
		}, "stake of 500 in 9600"},
		"after a withdrawal": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			c.Write(log, start, step(anchor.RulesWithdrawn, id))
			return step(anchor.RulesEnacted, id, quorum(id)...)
		}, "not the open proposal"},
		"a withdrawn proposal again": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			c.Write(log, start, step(anchor.RulesWithdrawn, id))
			return log.Entries(1, 1)[0]
		}, "another place in its log"},
		"approvals of the same rules, proposed before": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			c.Write(log, start, step(anchor.RulesWithdrawn, id))
			return step(anchor.RulesEnacted, c.Propose(log, start, slower, time.Second), quorum(id)...)
		}, "is not signed by that key"},
		"enacted twice": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			c.Write(log, start, step(anchor.RulesEnacted, id, quorum(id)...))
			return step(anchor.RulesEnacted, id, quorum(id)...)
		}, "not the open proposal"},
		"begun with no enactment": {func(log *anchor.Log, id chain.Hash) anchor.Entry { return step(anchor.RulesBegun, id) }, "not the next to begin"},
		"begun early": {func(log *anchor.Log, id chain.Hash) anchor.Entry {
			c.Write(log, start, step(anchor.RulesEnacted, id, quorum(id)...))
			return step(anchor.RulesBegun, id)
		}, "date has not come"},
	} {
		t.Run(name, func(t *testing.T) {
			thiefs, reader := begunLog(c), begunLog(c)
			last := []anchor.Entry{theft.write(thiefs, c.Propose(thiefs, start, slower, time.Second))}
			thiefs.Seal(c.Anchor, start, last)
			_, err := reader.Extend(verifier, append(thiefs.Entries(0, 100), last...))
			wantError(t, err, theft.refusal)
			if !reflect.DeepEqual(answers(reader), answers(begunLog(c))) || !reader.NeedsMark(c.Key(7).Public()) {
				t.Error("a run that was refused changed the log")
			}
			// Only the last entry is at fault.
			must.Get(reader.Extend(verifier, thiefs.Entries(0, 100)))
		})
	}
}

func TestAnUnknownRuleBindsOnlyOnceItIsEnacted(t *testing.T) {
	c := anchortest.New(3, 3, epoch)
	later, reader := begunLog(c), begunLog(c)
	c.Enact(later, start, chain.Settings{"later": "on"}, 0)
	if must.Get(reader.Extend(verifier, later.Entries(0, 2))); reader.Rulebook().Proposal().Set["later"] != "on" {
		t.Errorf("the proposal is %+v", reader.Rulebook().Proposal())
	}
	if _, err := reader.Extend(verifier, later.Entries(0, 3)); !errors.Is(err, anchor.ErrTooOld) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheLedgersChangesWaitForEarlierOnes(t *testing.T) {
	c, later := anchortest.New(3, 3, epoch), start.Add(time.Hour)
	log := begunLog(c)
	mistake := c.Enact(log, start, chain.Settings{"fee": "5000", "fee_account": c.Key(9).Public().String(), "block_interval": "9s"}, time.Hour)
	repair := c.Enact(log, start, chain.Settings{"fee": "5"}, 0)
	urgent := c.Enact(log, start, slower, 0)
	for _, step := range []struct {
		now      chain.Time
		id       chain.Hash
		ofLedger int
	}{{start, urgent, 0}, {later, mistake, 0}, {later, repair, 2}} {
		if due := log.Rulebook().Due(step.now); len(due) != 1 || due[0].ID != step.id {
			t.Fatalf("%d changes are due before %+v", len(due), step)
		}
		c.Write(log, step.now, anchor.RuleStep{ID: step.id}.Entry(anchor.RulesBegun))
		if _, begun := log.Rulebook().LedgerChanges(); begun != step.ofLedger || log.Rules().BlockInterval != 2*time.Second {
			t.Fatalf("after %+v, %d of the ledger's changes have begun, and the rules are %+v", step, begun, log.Rules())
		}
	}
}

func TestRulesOutliveSummaries(t *testing.T) {
	c := anchortest.New(5, 5, epoch)
	whole, trimmed, joiner, summaries := begunLog(c), begunLog(c), begunLog(c), 0
	write := func(e anchor.Entry) { c.Write(whole, start, e) }
	var id chain.Hash
	for i := range 120 {
		switch set := whole.Approvers(); i % 7 {
		case 0:
			id = c.Propose(whole, start, chain.Settings{"max_validators": fmt.Sprint(2 + i%4), "epoch": fmt.Sprint(8+i%3, "s")}, 0)
		case 1:
			write(anchor.RuleStep{ID: id, Approvals: c.Approvals(id, set, 1)}.Entry(anchor.RulesApproved))
		case 2:
			write(anchor.RuleStep{ID: id, Approvals: c.Approvals(id, set, set.Len())}.Entry(anchor.RulesEnacted))
		case 3:
			write(anchor.RuleStep{ID: id}.Entry(anchor.RulesBegun))
		case 4:
			write(anchor.Entry{Registration: new(chain.Registration)})
		case 5:
			write(anchor.Entry{Epoch: &anchor.Epoch{Number: whole.Epochs(), Ends: start}})
		case 6:
			if set.Len() != whole.Rules().MaxValidators {
				t.Fatalf("the set has %d members under the rules %+v", set.Len(), whole.Rules())
			}
		}
		write(anchor.Entry{Proof: &c.Run(whole, whole.Checkpoint(), whole.Registrations(), 1)[0].Header})
		must.Get(trimmed.Extend(verifier, whole.Entries(trimmed.Len(), 1000)))
		if s := trimmed.Summarize(c.Anchor, tiny); s != nil {
			summaries, joiner = summaries+1, anchor.NewLog(c.Genesis)
			must.Pass(t, errors.Join(trimmed.StartFrom(s), joiner.StartFrom(s)))
		}
		must.Get(joiner.Extend(verifier, whole.Entries(joiner.Len(), 1000)))
		if want := answers(whole); !reflect.DeepEqual(answers(trimmed), want) || !reflect.DeepEqual(answers(joiner), want) {
			t.Fatalf("after step %d:\nwhole   %v\ntrimmed %v\njoiner  %v", i, want, answers(trimmed), answers(joiner))
		}
	}
	if summaries < 14 {
		t.Errorf("%d summaries can't have fallen on each step twice", summaries)
	}
}

func TestASummaryUndoesNoChangeThatALogHolds(t *testing.T) {
	c := anchortest.New(3, 3, epoch)
	thiefs, reader := begunLog(c), begunLog(c)
	c.ChangeRules(reader, start, slower)
	for range 20 {
		c.Write(thiefs, start, anchor.Entry{Proof: &c.Run(thiefs, thiefs.Checkpoint(), 0, 1)[0].Header})
	}
	if err := reader.StartFrom(thiefs.Summarize(c.Anchor, tiny)); !errors.Is(err, anchor.ErrDiverged) || reader.Rules().BlockInterval != 2*time.Second {
		t.Errorf("got %v, and the rules %+v", err, reader.Rules())
	}
}

func TestAChangeWaitsForNoLaterOneThatSetsOtherRules(t *testing.T) {
	c := anchortest.New(3, 3, epoch)
	log := begunLog(c)
	first := c.Enact(log, start, chain.Settings{"fee": "5000"}, time.Hour)
	c.Enact(log, start, chain.Settings{"new_accounts": "2000"}, 0)
	c.Write(log, start.Add(time.Hour), anchor.RuleStep{ID: first}.Entry(anchor.RulesBegun))
	if _, begun := log.Rulebook().LedgerChanges(); begun != 1 {
		t.Errorf("%d of the ledger's changes have begun", begun)
	}
}
