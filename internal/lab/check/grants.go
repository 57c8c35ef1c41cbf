package check

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/tx"
)

// compareRight holds a race to the promise of its grant, by the places of its transactions alone. It owes nothing to the model.
func (s *inspector) compareRight(i int, job *load.Job) {
	entered := slices.DeleteFunc(slices.Clone(job.Tries), func(try load.Try) bool { return s.places[try.ID] == nil })
	slices.SortFunc(entered, func(a, b load.Try) int { return s.comparePlaces(s.places[a.ID], s.places[b.ID]) })
	var spent uint64
	var endedBy load.Act
	for _, try := range entered {
		switch {
		case try.Act == load.Grab:
			s.add(Ledger, "the payer of %s took the hold back before its end, by transaction %s", s.nameJob(i), try.ID)
		case endedBy != "":
			s.add(Ledger, "transaction %s used the right of %s after its %s", try.ID, s.nameJob(i), endedBy)
		}
		if try.Act == load.Capture || try.Act == load.Revoke {
			endedBy = try.Act
		}
		if spent += try.Sum; try.Sum > 0 && !try.Sponsored {
			spent += s.places[try.ID].Fee
		}
	}
	if limit := job.Right.Limit; limit > 0 && spent > limit {
		s.add(Ledger, "%s spent %d, past its limit of %d", s.nameJob(i), spent, limit)
	}
	if job.Right.Captured && job.Ended && !job.Starved && endedBy != load.Capture {
		s.add(Receipts, "the merchant of %s was told that the hold was captured, and it was not", s.nameJob(i))
	}
}

func (s *inspector) comparePlaces(a, b *chain.Receipt) int {
	batches := s.blocks[a.Height-1].Batches
	return cmp.Or(cmp.Compare(a.Height, b.Height), slices.Index(batches, a.Batch)-slices.Index(batches, b.Batch), cmp.Compare(a.Index, b.Index))
}

// isSplit reports that a revocation came among its thief's payments: one paid, and at least one more than the last was refused for it.
func isSplit(job *load.Job) bool {
	paid, stopped := 0, 0
	for _, try := range job.Tries {
		switch {
		case try.Act != load.Spend:
		case try.Last().Status == chain.StatusFinal:
			paid++
		case try.Refusal != nil && (try.Refusal.Refusal == tx.RefusedNoGrant || try.Refusal.Refusal == tx.RefusedSigners):
			stopped++
		}
	}
	return paid > 0 && stopped > 1
}
