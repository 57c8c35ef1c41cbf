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

// Rules drafts the steps of a change of rules. The log has all of their state.
// A call returns a nil change and no error if the log already shows what was asked for, so that it may be repeated.
type Rules struct{ *drafter }

// ErrNotValidator refuses an approval that could not count.
var ErrNotValidator = errors.New("is not in the validator set")

// DraftProposal opens a proposal of those settings that change something.
func (rs *Rules) DraftProposal(now chain.Time, set chain.Settings, noticeMS int64) (*Change, error) {
	before := rs.log.Rulebook().Newest()
	after, err := before.With(set)
	if err != nil {
		return nil, err
	}
	if (after.Escrow || after.MaxOutflow > 0) && !rs.log.Allows(release.Escrow) {
		return nil, fmt.Errorf("escrow and max_outflow need protocol %d; switch that on first", release.Escrow)
	}
	if after.SuspendAfter != before.SuspendAfter && release.Protocol(after.Protocol) < release.Suspensions {
		return nil, fmt.Errorf("suspend_after needs protocol %d; switch that on first, or in the same proposal", release.Suspensions)
	}
	if after.CloseAfter != before.CloseAfter && release.Protocol(after.Protocol) < release.Closings {
		return nil, fmt.Errorf("close_after needs protocol %d; switch that on first, or in the same proposal", release.Closings)
	}
	change := rs.log.NextRuleChange()
	change.Set, change.NoticeMS = after.Since(before), noticeMS
	if err := rs.bringForward(&change, set, now); err != nil {
		return nil, err
	}
	if len(change.Set) == 0 {
		return nil, errors.New("that changes nothing in the rules as they are enacted")
	}
	if err := rs.checkOvertaking(change.Set); err != nil {
		return nil, err
	}
	if open := rs.log.Rulebook().Proposal(); open != nil && maps.Equal(open.Set, change.Set) && open.NoticeMS == noticeMS {
		return nil, nil
	}
	return rs.draftRuleStep(now, anchor.RulesProposed, anchor.RuleStep{ID: change.ID(rs.log.ChainID()), Change: &change})
}

// bringForward adds the asked settings that are enacted already, but would not otherwise hold from the change's date on.
func (rs *Rules) bringForward(change *chain.RuleChange, asked chain.Settings, now chain.Time) error {
	for _, name := range slices.Sorted(maps.Keys(asked)) {
		if _, isNew := change.Set[name]; isNew {
			continue
		}
		var last anchor.Enactment
		for _, e := range rs.log.Rulebook().Enactments() {
			if _, sets := e.Set[name]; sets {
				last = e
			}
		}
		// Any other setting of that change may hold it up, past its date too.
		isRepeat := !slices.ContainsFunc(slices.Collect(maps.Keys(last.Set)), func(other string) bool { return asked[other] == "" })
		_, date := rs.log.Rulebook().BeginsWith(&last, now)
		switch inTime := date <= now.Add(change.Notice()); {
		case last.Begun > 0 || (inTime && isRepeat) || (inTime && date > now && chain.IsLedgerRule(name)):
		case chain.IsLedgerRule(name) && !rs.log.Allows(release.Overtaking):
			return fmt.Errorf("%s is set by change %d, and the ledger's rules can't be brought forward before protocol %d; leave it out", name, last.Number, release.Overtaking)
		default:
			change.Set[name] = last.Set[name]
		}
	}
	return nil
}

// checkOvertaking refuses settings that hold only after a change which they could begin ahead of.
func (rs *Rules) checkOvertaking(set chain.Settings) error {
	possible := []chain.Rules{rs.log.Rules()}
	for _, e := range rs.log.Rulebook().ToCome() {
		possible = append(possible, rs.log.Rulebook().OnceBegun(e.ID))
	}
	for _, rules := range possible {
		if _, err := rules.With(set); err != nil {
			return fmt.Errorf("until the enacted changes have all begun, %w", err)
		}
	}
	return nil
}

// DraftApproval logs one. A validator of the coming set may give it too, since it may count by the time that the rest have.
func (rs *Rules) DraftApproval(now chain.Time, id chain.Hash, approval chain.Approval) (*Change, error) {
	if open := rs.log.Rulebook().Proposal(); rs.hasEnacted(id) || (open != nil && open.ID == id && open.ApprovedBy(approval.Key)) {
		return nil, nil
	}
	if !rs.log.Approvers().Has(approval.Key) && !rs.log.SetAt(rs.log.Registrations()).Has(approval.Key) {
		return nil, fmt.Errorf("key %s %w", approval.Key, ErrNotValidator)
	}
	return rs.draftRuleStep(now, anchor.RulesApproved, anchor.RuleStep{ID: id, Approvals: []chain.Approval{approval}})
}

// DraftWithdrawal ends the open proposal.
func (rs *Rules) DraftWithdrawal(now chain.Time, id chain.Hash) (*Change, error) {
	if rs.hasEnacted(id) {
		return nil, fmt.Errorf("change %s is enacted, so only another change can undo it", id)
	}
	if rs.log.Rulebook().Proposal() == nil {
		return nil, nil
	}
	return rs.draftRuleStep(now, anchor.RulesWithdrawn, anchor.RuleStep{ID: id})
}

// DraftEnactment enacts the open proposal by a quorum of its approvals.
func (rs *Rules) DraftEnactment(now chain.Time, approvals []chain.Approval) *Change {
	return rs.Draft(now, anchor.RuleStep{ID: rs.log.Rulebook().Proposal().ID, Approvals: approvals}.Entry(anchor.RulesEnacted))
}

// DraftBeginning puts changes that are due in force.
func (rs *Rules) DraftBeginning(now chain.Time, ids ...chain.Hash) *Change {
	var entries []anchor.Entry
	for _, id := range ids {
		entries = append(entries, anchor.RuleStep{ID: id}.Entry(anchor.RulesBegun))
	}
	return rs.Draft(now, entries...)
}

func (rs *Rules) hasEnacted(id chain.Hash) bool {
	return slices.ContainsFunc(rs.log.Rulebook().Enactments(), func(e anchor.Enactment) bool { return e.ID == id })
}

func (rs *Rules) draftRuleStep(now chain.Time, kind anchor.Kind, step anchor.RuleStep) (*Change, error) {
	entry := step.Entry(kind)
	entry.Time = now
	if err := rs.log.CheckRuleStep(rs.verifier, &entry); err != nil {
		return nil, err
	}
	return rs.Draft(now, entry), nil
}
