package anchor

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// A change of rules goes through these kinds of fact, whose body is a RuleStep in JSON.
const (
	RulesProposed  Kind = "rules-proposed"
	RulesApproved  Kind = "rules-approved"
	RulesWithdrawn Kind = "rules-withdrawn"
	// RulesEnacted fixes the change's date. It can't be withdrawn after that.
	RulesEnacted Kind = "rules-enacted"
	// RulesBegun follows once that date has passed and a quorum has saved the enactment, so that no restore can lose it.
	RulesBegun Kind = "rules-begun"
)

var ruleKinds = []Kind{RulesProposed, RulesApproved, RulesWithdrawn, RulesEnacted, RulesBegun}

// A RuleStep is one step of the change with an ID.
type RuleStep struct {
	ID chain.Hash `json:"id"`
	// Change is in a proposal.
	Change *chain.RuleChange `json:"change,omitempty"`
	// Approvals are the new ones, or in an enactment a quorum's.
	Approvals []chain.Approval `json:"approvals,omitempty"`
}

// Entry returns the step as an unsigned entry. A release that skips the steps before an enactment can't go wrong.
func (s RuleStep) Entry(kind Kind) Entry {
	return Entry{Fact: &Fact{Kind: kind, Body: must.Get(json.Marshal(s)), Binding: kind == RulesEnacted || kind == RulesBegun}}
}

// IsRuleStep reports that the entry is about a change of rules.
func (e *Entry) IsRuleStep() bool { return e.Fact != nil && slices.Contains(ruleKinds, e.Fact.Kind) }

func (e *Entry) ruleStep() (step RuleStep, err error) {
	err = json.Unmarshal(e.Fact.Body, &step)
	return step, err
}

// checkRuleSteps checks each step in a run, and each hand-over, against the log just before it.
func (l *Log) checkRuleSteps(v chain.Verifier, run []Entry) error {
	before := l
	for i := range run {
		if !run[i].IsRuleStep() && run[i].Handover() == nil {
			continue
		}
		if between := run[before.Len()-l.Len() : i]; len(between) > 0 {
			if before == l {
				before = l.scratch()
			}
			before.fold(between)
		}
		if err := before.CheckRuleStep(v, &run[i]); err != nil {
			return fmt.Errorf("entry %d: %w", run[i].Index, err)
		}
	}
	return nil
}

// scratch returns a copy that can be extended without changing this log.
func (l *Log) scratch() *Log {
	s := l.Frozen()
	s.entries, s.epochs, s.anchored, s.forks = slices.Clip(l.entries), slices.Clip(l.epochs), slices.Clip(l.anchored), slices.Clip(l.forks)
	s.posted, s.latest = slices.Clip(l.posted), maps.Clone(l.latest)
	s.roster = l.rosterAfter(l.lists(), nil)
	return s
}

// CheckRuleStep says why a step can't be the log's next entry, or returns nil. Every reader runs it, so the
// anchor's signature alone changes no rule.
func (l *Log) CheckRuleStep(v chain.Verifier, e *Entry) error {
	if h := e.Handover(); h != nil {
		return l.checkApproved(h)
	}
	step, err := e.ruleStep()
	if err != nil {
		return fmt.Errorf("malformed step of a change of rules: %w", err)
	}
	switch kind, open := e.Fact.Kind, l.Rulebook().Proposal(); {
	case kind == RulesProposed:
		return l.checkProposal(step)
	case kind == RulesBegun:
		if !slices.ContainsFunc(l.Rulebook().Due(e.Time), func(due *Enactment) bool { return due.ID == step.ID }) {
			return fmt.Errorf("change %s is not the next to begin, or its date has not come", step.ID)
		}
		return checkSpeaks(l.Rulebook().OnceBegun(step.ID))
	case open == nil || open.ID != step.ID:
		return fmt.Errorf("change %s is not the open proposal", step.ID)
	case kind == RulesApproved:
		return checkApprovals(v, step)
	case kind == RulesEnacted:
		return l.checkEnactment(v, step)
	}
	return nil
}

func (l *Log) checkProposal(step RuleStep) error {
	c, next := step.Change, l.NextRuleChange()
	switch {
	case l.Rulebook().Proposal() != nil:
		return fmt.Errorf("change %s is still open; withdraw it first", l.Rulebook().Proposal().ID)
	case c == nil || c.ID(l.chainID) != step.ID || c.Number != next.Number || c.Prev != next.Prev || c.Log != next.Log:
		return errors.New("the proposal was made for another chain, or for another place in its log")
	case c.NoticeMS < 0 || c.NoticeMS > chain.MaxNotice.Milliseconds():
		return fmt.Errorf("the notice is %s; want 0s to %s", c.Notice(), chain.MaxNotice)
	}
	return nil
}

func checkApprovals(v chain.Verifier, step RuleStep) error {
	claims := make([]chain.Claim, len(step.Approvals))
	for i, approval := range step.Approvals {
		claims[i] = approval.Claim(step.ID)
	}
	if forged := v.Forged(claims); len(forged) > 0 {
		return fmt.Errorf("the approval of %s is not signed by that key for change %s", claims[forged[0]].Key, step.ID)
	}
	return nil
}

func (l *Log) checkEnactment(v chain.Verifier, step RuleStep) error {
	set, approved := l.Approvers(), map[chain.Key]bool{}
	for _, approval := range step.Approvals {
		approved[approval.Key] = true
	}
	if stake := set.StakeOf(func(key chain.Key) bool { return approved[key] }); !set.IsQuorum(stake) {
		return fmt.Errorf("change %s is approved by a stake of %d in %d, which is not over two-thirds", step.ID, stake, set.Total())
	}
	if err := checkApprovals(v, step); err != nil {
		return err
	}
	// A quorum's builds took these rules, so it is this build that lacks something.
	if _, err := l.Rulebook().Newest().With(l.Rulebook().Proposal().Set); err != nil {
		return fmt.Errorf("%w (%w)", ErrTooOld, err)
	}
	return nil
}
