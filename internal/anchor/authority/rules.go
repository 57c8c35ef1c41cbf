package authority

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
)

// ErrNotValidator refuses an approval that could not count.
var ErrNotValidator = errors.New("is not in the validator set")

// A call in this file returns a nil change and no error if the log already shows what was asked for, so that it may be repeated.

// DraftProposal opens a proposal of those settings that change something.
func (a *Authority) DraftProposal(now chain.Time, set chain.Settings, noticeMS int64) (*Change, error) {
	before := a.log.NewestRules()
	after, err := before.With(set)
	if err != nil {
		return nil, err
	}
	if (after.Escrow || after.MaxOutflow > 0) && !a.log.Allows(release.Escrow) {
		return nil, fmt.Errorf("escrow and max_outflow need protocol %d; switch that on first", release.Escrow)
	}
	if after.SuspendAfter != before.SuspendAfter && release.Protocol(after.Protocol) < release.Suspensions {
		return nil, fmt.Errorf("suspend_after needs protocol %d; switch that on first, or in the same proposal", release.Suspensions)
	}
	if after.CloseAfter != before.CloseAfter && release.Protocol(after.Protocol) < release.Closings {
		return nil, fmt.Errorf("close_after needs protocol %d; switch that on first, or in the same proposal", release.Closings)
	}
	change := a.log.NextRuleChange()
	change.Set, change.NoticeMS = after.Since(before), noticeMS
	if err := a.bringForward(&change, set, now); err != nil {
		return nil, err
	}
	if len(change.Set) == 0 {
		return nil, errors.New("that changes nothing in the rules as they are enacted")
	}
	if err := a.checkOvertaking(change.Set); err != nil {
		return nil, err
	}
	if open := a.log.Proposal(); open != nil && maps.Equal(open.Set, change.Set) && open.NoticeMS == noticeMS {
		return nil, nil
	}
	return a.draftRuleStep(now, anchor.RulesProposed, anchor.RuleStep{ID: change.ID(a.log.ChainID()), Change: &change})
}

// bringForward adds the asked settings that are enacted already, but would not otherwise hold from the change's date on.
func (a *Authority) bringForward(change *chain.RuleChange, asked chain.Settings, now chain.Time) error {
	for _, name := range slices.Sorted(maps.Keys(asked)) {
		if _, isNew := change.Set[name]; isNew {
			continue
		}
		var last anchor.Enactment
		for _, e := range a.log.Enactments() {
			if _, sets := e.Set[name]; sets {
				last = e
			}
		}
		// Any other setting of that change may hold it up, past its date too.
		isRepeat := !slices.ContainsFunc(slices.Collect(maps.Keys(last.Set)), func(other string) bool { return asked[other] == "" })
		_, date := a.log.BeginsWith(&last, now)
		switch inTime := date <= now.Add(change.Notice()); {
		case last.Begun > 0 || (inTime && isRepeat) || (inTime && date > now && chain.IsLedgerRule(name)):
		case chain.IsLedgerRule(name) && !a.log.Allows(release.Overtaking):
			return fmt.Errorf("%s is set by change %d, and the ledger's rules can't be brought forward before protocol %d; leave it out", name, last.Number, release.Overtaking)
		default:
			change.Set[name] = last.Set[name]
		}
	}
	return nil
}

// checkOvertaking refuses settings that hold only after a change which they could begin ahead of.
func (a *Authority) checkOvertaking(set chain.Settings) error {
	possible := []chain.Rules{a.log.Rules()}
	for _, e := range a.log.RulesToCome() {
		possible = append(possible, a.log.RulesOnceBegun(e.ID))
	}
	for _, rules := range possible {
		if _, err := rules.With(set); err != nil {
			return fmt.Errorf("until the enacted changes have all begun, %w", err)
		}
	}
	return nil
}

// DraftApproval logs one. A validator of the coming set may give it too, since it may count by the time that the rest have.
func (a *Authority) DraftApproval(now chain.Time, id chain.Hash, approval chain.Approval) (*Change, error) {
	if open := a.log.Proposal(); a.hasEnacted(id) || (open != nil && open.ID == id && open.ApprovedBy(approval.Key)) {
		return nil, nil
	}
	if !a.log.Approvers().Has(approval.Key) && !a.log.SetAt(a.log.Registrations()).Has(approval.Key) {
		return nil, fmt.Errorf("key %s %w", approval.Key, ErrNotValidator)
	}
	return a.draftRuleStep(now, anchor.RulesApproved, anchor.RuleStep{ID: id, Approvals: []chain.Approval{approval}})
}

// DraftWithdrawal ends the open proposal.
func (a *Authority) DraftWithdrawal(now chain.Time, id chain.Hash) (*Change, error) {
	if a.hasEnacted(id) {
		return nil, fmt.Errorf("change %s is enacted, so only another change can undo it", id)
	}
	if a.log.Proposal() == nil {
		return nil, nil
	}
	return a.draftRuleStep(now, anchor.RulesWithdrawn, anchor.RuleStep{ID: id})
}

// DraftEnactment enacts the open proposal by a quorum of its approvals.
func (a *Authority) DraftEnactment(now chain.Time, approvals []chain.Approval) *Change {
	return a.Draft(now, anchor.RuleStep{ID: a.log.Proposal().ID, Approvals: approvals}.Entry(anchor.RulesEnacted))
}

// DraftBeginning puts changes that are due in force.
func (a *Authority) DraftBeginning(now chain.Time, ids ...chain.Hash) *Change {
	var entries []anchor.Entry
	for _, id := range ids {
		entries = append(entries, anchor.RuleStep{ID: id}.Entry(anchor.RulesBegun))
	}
	return a.Draft(now, entries...)
}

// DraftSeats posts a registration of no key if the rules have changed the largest set, since only a registration can bring that.
func (a *Authority) DraftSeats(now chain.Time) *Change {
	if a.log.SeatsAt(a.log.Registrations()) == a.log.Rules().MaxValidators || a.log.AwaitsRepair("max_validators", now) {
		return nil
	}
	return a.Draft(now, a.registrationOfNoKey())
}

func (a *Authority) hasEnacted(id chain.Hash) bool {
	return slices.ContainsFunc(a.log.Enactments(), func(e anchor.Enactment) bool { return e.ID == id })
}

func (a *Authority) draftRuleStep(now chain.Time, kind anchor.Kind, step anchor.RuleStep) (*Change, error) {
	entry := step.Entry(kind)
	entry.Time = now
	if err := a.log.CheckRuleStep(a.verifier, &entry); err != nil {
		return nil, err
	}
	return a.Draft(now, entry), nil
}
