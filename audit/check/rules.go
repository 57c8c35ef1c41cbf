package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// checkRuleStep must come before the log has the entry.
func (a *audit) checkRuleStep(index int, entry record.Entry) {
	step := entry.RuleStep()
	switch change := a.log.Change(step.ID); {
	case step.Stage == "":
	case step.Stage == spec.Proposed:
		a.checkProposal(index, entry, step)
	case step.Stage == spec.Begun:
		if change == nil || change.Stage != spec.Enacted || entry.Time < change.Date {
			a.violate(Rules, "entry %d begins a change that is not enacted, or before its date", index)
			return
		}
		for name := range change.Set {
			a.count("changes of " + name)
		}
	case change == nil || change.Stage != spec.Proposed:
		a.violate(Rules, "entry %d is a step of a proposal that is not open", index)
	case step.Stage == spec.Withdrawn:
		a.count("proposals withdrawn")
	default:
		approvers := map[spec.Hash]bool{}
		for _, approval := range step.Approvals {
			approvers[approval.Key] = spec.Verify(approval.Key, spec.ApprovalDigest(step.ID), approval.Signature)
		}
		if !a.log.Set(max(a.log.Checkpoint.Cursor, a.log.Cutoff)).Quorum(approvers) {
			a.violate(Rules, "entry %d enacts a change that no quorum has approved", index)
		}
	}
}

func (a *audit) checkProposal(index int, entry record.Entry, step spec.RuleStep) {
	prev := a.chain
	for _, c := range a.log.Changes {
		if c.Stage == spec.Proposed {
			a.violate(Rules, "entry %d is a proposal, though another is open", index)
		} else if c.Stage != spec.Withdrawn {
			prev = c.ID
		}
	}
	if step.ID != step.Change.Digest(a.chain) || step.Change.Prev != prev || step.Change.Log != entry.Prev {
		a.violate(Rules, "entry %d is a proposal with a false ID, or for another place in the log", index)
	}
}

// checkAmendments wants the ledger to make the log's changes, and no others.
func (a *audit) checkAmendments() {
	enacted := a.log.LedgerChanges()
	for _, batch := range a.Batches {
		if state := a.stateAfter(batch.ID); batch.ChangesRules() && state != nil {
			a.count("batches that change the rules")
			change := spec.LedgerChange{Number: batch.ChangeNumber(), Date: batch.Payments[0].Reference, Rules: state.Rules(&a.Genesis)}
			if i := slices.Index(enacted, change); i < 0 {
				a.violate(Rules, "batch %v makes a change that the log has not enacted", batch.ID)
			} else if i > 0 && change.Date < enacted[i-1].Date {
				a.count("batches whose change overtook another")
			}
		}
	}
	for _, result := range a.outcomes {
		if result.Opened {
			a.count("opening fees")
		}
	}
	want := a.log.LedgerRules(func(c spec.RuleChange) bool { return c.Stage == spec.Begun })
	if final := a.stateAfter(a.log.Checkpoint.Tip.ID); final != nil && a.Survey.Finished && final.Rules(&a.Genesis) != want {
		a.violate(Rules, "at the end the ledger has the rules %+v, and the log %+v", final.Rules(&a.Genesis), want)
	}
}

// checkPace holds the final chain's batches to the block interval in force. It judges a dozen at a time, with
// a quarter to spare, since one that is late may be followed closely. It needs the nodes to share the audit's clock.
func (a *audit) checkPace(h health) {
	const run, least = 12, 9
	var times []record.Time
	for id := range a.anchoredHeights {
		// Movements, changes of rules and a replay's batches don't wait.
		batch := a.batches[id]
		if at, dated := a.batchTimes[id]; dated && !batch.Moves() && !batch.ChangesRules() && !batch.Replays() && 4*uint64(len(batch.Payments)) < a.rulesOf(batch).MaxBatch {
			times = append(times, record.Time(at))
		}
	}
	slices.Sort(times)
	for i := run; i < len(times) && a.FaultsKnown; i += run {
		from, to := times[i-run], times[i]
		interval := a.leastInterval(from-commitBound, to)
		if !h.quorumUp(from, to) || a.during(record.Lying, from, to) {
			continue
		}
		if a.count("runs of batches held to the interval"); to-from < least*interval {
			a.violate(Rules, "%d batches came from %s to %s, with a block interval of %d ms", run, a.at(from), a.at(to), interval)
		}
	}
}

func (a *audit) leastInterval(from, to record.Time) record.Time {
	return slices.MinFunc(a.momentsIn(from, to), func(x, y moment) int { return int(x.interval - y.interval) }).interval
}
