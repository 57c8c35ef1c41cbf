package check

import (
	"slices"

	"harbor.example/audit/spec"
)

func (a *audit) seqOf(batch spec.Hash) (seq uint64) {
	for ; batch != a.firstTip; batch = a.batches[batch].Parent {
		seq++
	}
	return seq
}

// beginReplay holds a batch to the pause, or takes its word for the arrears and the fees.
func (a *audit) beginReplay(state *spec.Ledger, batch spec.Batch) {
	if !batch.Replays() {
		if len(batch.Payments) > 0 && state.Pauses() {
			a.violate(Fallback, "batch %v holds payments in a pause", batch.ID)
		}
		return
	}
	a.count("batches of a replay")
	if err := state.BeginReplay(batch, a.seqOf(batch.ID)); err != nil {
		a.violate(Ledger, "batch %v is a replay's, but %v", batch.ID, err)
	}
	if fork := batch.Replay().Fork(); fork >= uint64(len(a.resets)) || a.log.Protocol() < spec.Replays {
		a.violate(Fallback, "batch %v replays fork %d, with no reset of it or before protocol %d", batch.ID, fork, spec.Replays)
	}
	if batch.Replay().KeepsOpen() && a.log.Protocol() < spec.ReturningHolders {
		a.violate(Fallback, "batch %v keeps open arrears before protocol %d", batch.ID, spec.ReturningHolders)
	}
}

// checkReplays wants each payment that a replay brings back to end as it did, for the same fee. One that had paid
// may fail, or open an account, only if some payment or transaction of the discarded batches has not come back.
func (a *audit) checkReplays() {
	had, lost := map[spec.Hash][]outcome{}, false
	for id, batch := range a.batches {
		if _, anchored := a.anchoredHeights[id]; anchored || batch.Moves() || batch.ChangesRules() {
			continue
		}
		for _, p := range batch.Signed() {
			if !p.IsPosting() && !p.IsTransfer() {
				_, back := a.outcomes[p.ID]
				had[p.ID], lost = append(had[p.ID], outcome{Result: p, batch: id}), lost || !back
			}
		}
	}
	for id := range a.anchoredHeights {
		batch := a.batches[id]
		for _, p := range batch.Signed() {
			if !batch.Replays() || len(had[p.ID]) == 0 {
				continue
			}
			a.count("payments replayed")
			asBefore := func(was outcome) bool {
				old := a.batches[was.batch]
				return (was.Paid == p.Paid || was.Paid && lost) &&
					(a.stateAfter(was.batch) == nil || a.rulesOf(batch).Fee == a.rulesOf(old).Fee && (lost || a.feeOf(batch, p) <= a.feeOf(old, was.Result)))
			}
			if !slices.ContainsFunc(had[p.ID], asBefore) {
				a.violate(Fallback, "batch %v brings payment %v back with another result, or another fee", id, p.ID)
			}
		}
	}
}
