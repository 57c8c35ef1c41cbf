package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/tx"
)

// Jobs sums up a load's.
type Jobs struct {
	Begun int `json:"begun"`
	// Unended counts those in which some worker was still at work when the load ended.
	Unended int `json:"unended"`
	// Ends counts their transactions by the status or refusal that each last got.
	Ends map[string]int `json:"transactions"`
	// Reverted counts the transactions that had a receipt from a block which a reset discarded.
	Reverted int `json:"reverted"`
	Proved   int `json:"proved"`
	// Races counts the jobs about a grant, and RacesSplit those whose revocation came among a thief's payments.
	Races            int `json:"races,omitempty"`
	RacesSplit       int `json:"races_split,omitempty"`
	CapturesReverted int `json:"captures_reverted,omitempty"`
}

// A paidJob is what the chain's entries show of one job. It owes nothing to the model.
type paidJob struct {
	rows      map[uint32]bool
	version   uint32
	cancelled bool
}

// awaitJobs has the replay note where the jobs' transactions are.
func (s *inspector) awaitJobs() {
	s.jobs, s.cancels = make([]paidJob, len(s.record.Jobs)), map[chain.Hash]int{}
	for i, job := range s.record.Jobs {
		s.jobs[i].rows = map[uint32]bool{}
		for _, try := range job.Tries {
			if s.places[try.ID] = nil; try.Cancel {
				s.cancels[try.ID] = i
			}
		}
	}
}

// noteDebt takes each entry of the chain in turn.
func (s *inspector) noteDebt(entry *api.Entry) {
	if len(s.jobs) == 0 || entry.Payment.Signed() {
		return
	}
	if i, cancels := s.cancels[entry.ID]; cancels {
		s.jobs[i].cancelled = true
	}
	transfer, _ := tx.ReadTransfer(&entry.Payment)
	debt, own := s.record.Debt(transfer.Reference)
	if !own {
		return
	}
	paid := &s.jobs[debt.Job]
	switch {
	case paid.rows[debt.Row]:
		s.add(AtMostOnce, "row %d of %s was paid twice", debt.Row, s.nameJob(int(debt.Job)))
	case paid.cancelled:
		s.add(AtMostOnce, "row %d of %s was paid after its cancel", debt.Row, s.nameJob(int(debt.Job)))
	case len(paid.rows) > 0 && paid.version != debt.Version:
		s.add(AtMostOnce, "%s was paid on two different terms", s.nameJob(int(debt.Job)))
	}
	paid.rows[debt.Row], paid.version = true, debt.Version
}

func (s *inspector) nameJob(i int) string {
	return fmt.Sprintf("job %d (%s)", i, s.record.Jobs[i].Kind)
}

// compareJobs holds all that the workers were told against the chain.
func (s *inspector) compareJobs() {
	dropped := map[chain.Hash]bool{}
	for _, answer := range s.receipts {
		if answer.receipt.Status == chain.StatusDropped {
			dropped[answer.receipt.ID] = true
		}
	}
	for i, job := range s.record.Jobs {
		lapsed := job.Starved
		for _, try := range job.Tries {
			s.compareTry(&try, job.Ended && !dropped[try.ID] && !s.endedInPrunedHistory(&job, &try))
			lapsed = lapsed || try.Last().Reason == chain.ReasonTooOld || (try.Refusal != nil && try.Refusal.Refusal == tx.RefusedTooOld)
		}
		switch paid := s.jobs[i]; {
		case job.Right != nil:
			s.compareRight(i, &job)
		case job.Unfunded && len(paid.rows) > 0:
			s.add(Ledger, "%s paid %d rows, though its payer never had the money for all", s.nameJob(i), len(paid.rows))
		case job.Ended && !job.Unfunded && !lapsed && !paid.cancelled && len(paid.rows) != job.Rows:
			s.add(Receipts, "the workers of %s were told that it was over, with %d of its %d rows paid and no cancel", s.nameJob(i), len(paid.rows), job.Rows)
		}
	}
}

// endedInPrunedHistory reports that only its order's record can say what became of a transaction, and that the chain bears that out.
func (s *inspector) endedInPrunedHistory(job *load.Job, try *load.Try) bool {
	tookOrder := func(other load.Try) bool { return other.Key == try.Key && s.places[other.ID] != nil }
	return try.Forgotten && s.somePruned && (try.Refusal.Refusal == tx.RefusedTooOld || slices.ContainsFunc(job.Tries, tookOrder))
}

func (s *inspector) compareTry(try *load.Try, mustBeSettled bool) {
	place := s.places[try.ID]
	for _, trail := range try.Trails {
		for _, step := range trail.Steps {
			got := step.Receipt
			stands := got.Height != 0 && int(got.Height) <= len(s.blocks) && s.blocks[got.Height-1].Fork == got.Fork
			if (stands || got.Status.Settled()) && !(&receiptAnswer{receipt: got, before: statusAt(place)}).fits(place) || (got.Status == chain.StatusFinal && place == nil) {
				s.add(Receipts, "%s called transaction %s %s; the chain has it %s", trail.Node, try.ID, describe(got), describePlace(place))
			}
		}
	}
	if try.WasInBlock() && place == nil && mustBeSettled && try.Last().Status != chain.StatusDropped {
		s.add(AtMostOnce, "rolled-back transaction %s was neither re-included nor reported dropped", try.ID)
	}
}

// statusAt is that of a node which has a place's block, and may not know it to be final.
func statusAt(place *chain.Receipt) (status api.Status) {
	if place != nil {
		status.Fork, status.Height = place.Fork, place.Height
	}
	return status
}

func describePlace(place *chain.Receipt) string {
	if place == nil {
		return "in no block"
	}
	return describe(*place)
}

// unsettledTries lists the transactions whose workers moved on from a receipt that could still change.
func unsettledTries(r *load.Record) (revoked, neverInBlock []chain.Hash) {
	for _, job := range r.Jobs {
		for _, try := range job.Tries {
			switch {
			case len(try.Trails) == 0 || try.Last().Status.Settled():
			case try.WasInBlock():
				revoked = append(revoked, try.ID)
			default:
				neverInBlock = append(neverInBlock, try.ID)
			}
		}
	}
	return revoked, neverInBlock
}

// checkJobs holds the jobs' receipts to their table and to the anchor's log, and verifies their proofs.
func (j *judge) checkJobs() *Jobs {
	sum := &Jobs{Ends: map[string]int{}}
	for _, part := range j.Parts {
		for _, job := range part.Record.Jobs {
			if sum.Begun++; !job.Ended {
				sum.Unended++
			}
			if job.Right != nil {
				sum.Races++
			}
			if isSplit(&job) {
				sum.RacesSplit++
			}
			for _, try := range job.Tries {
				j.checkTry(part.Record, &try, sum)
			}
		}
	}
	if sum.Begun == 0 {
		return nil
	}
	return sum
}

func (j *judge) checkTry(r *load.Record, try *load.Try, sum *Jobs) {
	reverted := false
	for _, trail := range try.Trails {
		for i, step := range trail.Steps {
			if i > 0 {
				j.checkChange(&trail, trail.Steps[i-1].Receipt, step.Receipt)
			}
			if step.Receipt.ID != try.ID || step.Receipt.Status == chain.StatusFailed || step.Receipt.Reason == chain.ReasonInsufficientFunds {
				j.add(Receipts, "%s gave transaction %s another's receipt, or one that says that it failed", trail.Node, try.ID)
			}
			j.checkStatus(&trail, step.Receipt, r.Origin().Add(step.At), false)
			reverted = reverted || (step.Receipt.Height != 0 && j.wasDiscarded(step.Receipt))
		}
	}
	if reverted {
		if sum.Reverted++; try.Act == load.Capture {
			sum.CapturesReverted++
		}
	}
	sum.Ends[endOf(try)]++
	if try.Proof == nil || len(j.log.entries) == 0 {
		return
	}
	err := j.verifyAnchored(r, &try.Proof.Proof, try.ID, try.Last())
	if t, unread := tx.Decode(r.ChainID, try.Proof.Bytes); err == nil && (unread != nil || t.ID() != try.ID) {
		err = errors.New("its proof has the bytes of another")
	}
	if err != nil {
		j.add(Finality, "transaction %s was called final, but %v", try.ID, err)
	} else {
		sum.Proved++
	}
}

func endOf(try *load.Try) string {
	switch last := try.Last(); {
	case last.Status == chain.StatusDropped:
		return "dropped, " + string(last.Reason)
	case last.Status == chain.StatusFinal && try.Cancel:
		return "final cancel"
	case last.Status == chain.StatusFinal || try.Refusal == nil:
		return cmp.Or(string(last.Status), "unanswered")
	}
	return "refused, " + cmp.Or(string(try.Refusal.Refusal), string(try.Refusal.Code))
}

func (j *Jobs) String() string {
	text := fmt.Sprintf("%d begun, %d not ended; %d transactions rolled back, %d proved%s", j.Begun, j.Unended, j.Reverted, j.Proved, listCounts(j.Ends))
	if j.Races > 0 {
		text += fmt.Sprintf("; %d races over grants, %d revocations among a thief's payments, %d captures rolled back", j.Races, j.RacesSplit, j.CapturesReverted)
	}
	return text
}
