//go:build faults

package check

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// stepOf finds a stage of the first change that sets a rule to a value, or for no value to any.
func stepOf(r *record.Record, rule, value string, stage spec.Stage) *record.Entry {
	id := find(r.Log, func(e record.Entry) bool {
		set, ok := e.RuleStep().Change.Set[rule]
		return ok && (value == "" || set == value)
	}).RuleStep().ID
	return find(r.Log, func(e record.Entry) bool { return e.RuleStep().Stage == stage && e.RuleStep().ID == id })
}

func rewriteStep(rule string, stage spec.Stage, change func(*spec.RuleStep)) func(*record.Record) {
	return func(r *record.Record) {
		entry := stepOf(r, rule, "", stage)
		step := entry.RuleStep()
		change(&step)
		entry.Fact.Body, _ = json.Marshal(step)
	}
}

func isHandover(e record.Entry) bool { return e.Handover() != nil }

func TestDoctoredChangesOfRulesFail(t *testing.T) {
	type step = *spec.RuleStep
	otherFee := rewriteStep("opening_fee", spec.Proposed, func(s step) { s.Change.Set["opening_fee"] = "21" })
	failEach(t, withGroup, []doctoring{
		{"a proposal that is not its ID's", Rules, "false ID", otherFee},
		{"a batch with another fee than the log's", Rules, "has not enacted", otherFee},
		{"a batch with a number that no change has", Rules, "has not enacted", func(r *record.Record) {
			find(r.Log, func(e record.Entry) bool { return e.Fact != nil && e.Fact.Kind == "first-protocol" }).Fact.Body = []byte("7")
			changes := slices.DeleteFunc(slices.Clone(r.Batches), func(b spec.Batch) bool { return !b.ChangesRules() })
			slices.MaxFunc(changes, func(x, y spec.Batch) int { return cmp.Compare(x.ChangeNumber(), y.ChangeNumber()) }).Payments[0].Nonce += 50
		}},
		{"a change that the ledger never makes", Rules, "at the end", rewriteStep("anchor_key", spec.Proposed, func(s step) { s.Change.Set["max_batch"] = "77" })},
		{"two open proposals", Rules, "another is open", func(r *record.Record) { stepOf(r, "fee", "50", spec.Withdrawn).Fact.Kind = "other" }},
		{"an enactment of no proposal", Rules, "not open", rewriteStep("epoch", spec.Enacted, func(s step) { s.ID[0]++ })},
		{"one approval, five times", Rules, "no quorum", rewriteStep("epoch", spec.Enacted, func(s step) { s.Approvals = slices.Repeat(s.Approvals[:1], 5) })},
		{"forged approvals", Rules, "no quorum", rewriteStep("epoch", spec.Enacted, func(s step) {
			for i := range s.Approvals {
				s.Approvals[i].Signature[40]++
			}
		})},
		{"a change before its date", Rules, "before its date", rewriteStep("epoch", spec.Proposed, func(s step) { s.Change.Notice = 3_600_000 })},
		{"a change that was never enacted", Rules, "not enacted, or", func(r *record.Record) { stepOf(r, "epoch", "", spec.Enacted).Fact.Kind = "other" }},
		{"an interval that is ignored", Rules, "block interval", rewriteStep("escrow", spec.Proposed, func(s step) { s.Change.Set["block_interval"] = "1s" })},
		{"an epoch that is ignored", Registrations, "has run its time", rewriteStep("epoch", spec.Proposed, func(s step) { s.Change.Set["epoch"] = "1m" })},

		{"a hand-over that no change named", Interface, "no change of rules has named", func(r *record.Record) { stepOf(r, "anchor_key", "", spec.Begun).Fact.Kind = "other" }},
		{"a hand-over that the old key did not sign", Interface, "hand-over that is forged", func(r *record.Record) {
			entry := find(r.Log, isHandover)
			handover := entry.Handover()
			handover.Given = handover.Taken
			entry.Fact.Body, _ = json.Marshal(handover)
		}},
	})
}

func TestTheBoundOnARenewalGoesByTheEpochInForce(t *testing.T) {
	for epoch, want := range map[string]bool{"6s": true, "20s": false} {
		r := withGroup(t)
		rewriteStep("escrow", spec.Proposed, func(s *spec.RuleStep) { s.Change.Set["epoch"] = epoch })(r)
		r.Faults = nil
		eachPoll(r, func(p *record.Poll) { p.Recovering = p.Asked > r.Calm.From && p.Asked < r.Calm.From+25*record.Second })
		found := Run(r, Options{}).Violations[Renewals]
		if slices.ContainsFunc(found, func(v string) bool { return strings.Contains(v, "three epochs") }) != want {
			t.Errorf("with an epoch of %s: %q", epoch, found)
		}
	}
}
