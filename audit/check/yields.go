package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// checkYields lets a covered payment fail only as a replay may have it: after a reset, on its protocol, and if it had failed before.
func (a *audit) checkYields() {
	if len(a.yielded) == 0 {
		return
	}
	// A carry lists a batch again, so the first block to list it counts.
	first := map[spec.Hash]record.Block{}
	for _, block := range a.Blocks {
		for _, id := range block.Batches {
			if seen, ok := first[id]; !ok || block.Fork < seen.Fork || block.Fork == seen.Fork && block.Answered < seen.Answered {
				first[id] = block
			}
		}
	}
	for _, y := range a.yielded {
		block, listed := first[y.batch]
		if !listed {
			continue
		}
		a.count("payments that yielded")
		if block.Fork == 0 {
			a.violate(Ledger, "the covered payment %v fails in batch %v, before any reset", y.ID, y.batch)
		}
		if !slices.ContainsFunc(a.moments, func(m moment) bool { return m.protocol >= spec.Yielding && m.Absent <= block.Answered }) {
			a.violate(Ledger, "the covered payment %v fails in batch %v, before protocol %d", y.ID, y.batch, spec.Yielding)
		}
		if results := a.otherResults(y); slices.Contains(results, true) && !slices.Contains(results, false) {
			a.violate(Fallback, "the covered payment %v fails in batch %v, though it had paid", y.ID, y.batch)
		}
	}
}

// otherResults says of each other batch with the payment whether it paid there.
func (a *audit) otherResults(y outcome) (paid []bool) {
	for id, batch := range a.batches {
		if i := slices.IndexFunc(batch.Payments, func(r spec.Result) bool { return r.ID == y.ID }); i >= 0 && id != y.batch {
			paid = append(paid, batch.Payments[i].Paid)
		}
	}
	return paid
}
