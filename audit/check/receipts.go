package check

import (
	"fmt"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// clockSkew is how far a node's clock may be ahead of the recorder's.
const clockSkew = 30 * record.Second

func (a *audit) checkReceipts() {
	type question struct {
		node int
		id   spec.Hash
	}
	told := map[question][]record.Receipt{}
	for _, r := range a.Receipts {
		if r.Status == "" {
			a.checkRefusal(r)
			continue
		}
		a.count("receipts " + r.Status)
		if promise, untruth := a.untruth(r); untruth != "" {
			a.violate(promise, "%s, but %s", a.describe(r), untruth)
		}
		q := question{r.Node, r.ID}
		for _, earlier := range slices.Backward(told[q]) {
			if earlier.Answered < r.Asked && !a.mayBecome(earlier, r) {
				a.violate(Receipts, "%s; and then %s", a.describe(earlier), a.describe(r))
				break
			}
		}
		if !slices.ContainsFunc(told[q], func(earlier record.Receipt) bool { return earlier.Receipt == r.Receipt }) {
			told[q] = append(told[q], r)
		}
	}
}

func (a *audit) checkRefusal(r record.Receipt) {
	a.count("refusals " + r.Code)
	payment, valid := a.sent[r.ID]
	wrong := false
	switch r.Code {
	case "not_found", "gone", "overloaded", "not_ready", "nonce_too_far":
	case "expired":
		wrong = !payment.ExpiredAt(uint64(r.Answered + clockSkew))
	case "nonce_used":
		user, used := a.usedBy[slot{payment.From, payment.Nonce}]
		// A node that keeps the block gives a receipt instead.
		wrong = !used || !a.anchoredBy(user.height, r.Answered) || r.Covers != nil && r.Covers.First == 1 && r.Covers.Final >= user.height
	default:
		wrong = true
	}
	if valid && wrong {
		a.violate(Interface, "%s refused the valid payment %v with %q", a.who(r.Call), r.ID, r.Code)
	}
}

// checkFreshness wants the last word on a payment from a node that has shown its block to be final.
func (a *audit) checkFreshness() {
	for _, r := range a.Receipts {
		result, included := a.outcomes[r.ID]
		poll, steady := a.pollBefore(r.Call)
		if !included || !steady || !poll.Ready || poll.FinalHeight < result.height {
			continue
		}
		a.count("receipts that had to be settled")
		forgotten := (r.Code == "not_found" || r.Code == "gone") && result.height >= poll.FirstHeight
		if forgotten || r.Status != "" && !spec.Settled(r.Status) {
			a.violate(Receipts, "%s said %s%s of %v, which is in block %d, though it had blocks %d to %d as final",
				a.who(r.Call), r.Status, r.Code, r.ID, result.height, poll.FirstHeight, poll.FinalHeight)
		}
	}
}

// checkWaits wants each wait held until its receipt is firm, or its time is up.
func (a *audit) checkWaits() {
	for _, p := range a.Probes {
		if !isWait(p) {
			continue
		}
		a.count("waits")
		if unfulfilled(p) && p.Answered-p.Asked < record.WaitTimeout-step {
			a.violate(Receipts, "%s ended a %s early, with %s%s", a.who(p.Call), p.Kind, p.Status, p.Code)
		}
	}
}

func isWait(p record.Probe) bool { return p.Kind == record.WaitCommitted || p.Kind == record.WaitFinal }

// unfulfilled says whether a wait ended as it may only at its timeout.
func unfulfilled(p record.Probe) bool {
	firm := spec.Settled(p.Status) || p.Reason == spec.GivenUp || p.Kind == record.WaitCommitted && (p.Status == spec.Committed || p.Status == spec.Failed)
	return !firm && (p.Code == "" || p.Code == "not_found")
}

func (a *audit) describe(r record.Receipt) string {
	return fmt.Sprintf("%s said %s %s (fork %d, height %d) of %v", a.who(r.Call), r.Status, r.Reason, r.Fork, r.Height, r.ID)
}

// untruth says what is wrong with a receipt taken by itself, if anything.
func (a *audit) untruth(r record.Receipt) (Promise, string) {
	result, included := a.outcomes[r.ID]
	payment, valid := a.sent[r.ID]
	order, isOrder := a.signed[r.ID]
	transaction := a.makers[r.ID]
	if !valid && !isOrder && !a.movementEntries[r.ID] && transaction == nil {
		return Receipts, "the payment is forged"
	}
	switch r.Status {
	case spec.Pending:
		if r.Asked == 0 {
			return Receipts, "an event is never pending"
		}
		if isOrder || transaction != nil {
			return "", ""
		}
		return Receipts, a.falseReason(r, payment)
	case spec.Committed, spec.Failed:
		return Receipts, a.misplaced(r)
	case spec.Reverted:
		if !a.openedBy(1, r.Answered) {
			return Receipts, "there had been no reset"
		}
		return "", ""
	case spec.Final:
		if !included || !result.Paid || result.height != r.Height || !a.anchoredBy(r.Height, r.Answered) {
			return Finality, "no block anchored by then paid it there"
		}
		return Receipts, a.misplaced(r)
	case spec.Dropped:
		if result.Paid {
			return AtMostOnce, fmt.Sprintf("it paid in anchored block %d", result.height)
		}
		if isOrder {
			return AtMostOnce, a.falseDrop(r, order)
		}
		if transaction != nil {
			return AtMostOnce, a.falseEnd(r, transaction)
		}
		if height, ok := a.droppedAt(payment, r.Reason); !ok || !a.anchoredBy(height, r.Answered) {
			return AtMostOnce, "no block anchored by then showed that"
		}
		return "", ""
	}
	return Receipts, "that is no status"
}

// misplaced compares a receipt with the block and the batch that it names.
func (a *audit) misplaced(r record.Receipt) string {
	c, ok := a.commits[place{r.Fork, r.Height}]
	if !ok {
		return "nothing else shows that block committed"
	}
	block, listed := a.blocks[c.hash]
	batch, fetched := a.batches[r.Batch]
	switch {
	case listed && !slices.Contains(block.Batches, r.Batch):
		return "that block does not list its batch"
	case !listed || !fetched:
		a.count("unchecked: receipts in a discarded block that was not fetched")
	case r.Index < 0 || r.Index >= len(batch.Payments) || batch.Payments[r.Index].ID != r.ID:
		return "its batch does not hold it at that index"
	case batch.Payments[r.Index].Paid == (r.Status == spec.Failed):
		return "its batch has the other result"
	case r.Fee != 0 && a.stateAfter(batch.Parent) != nil && r.Fee != a.feeOf(batch, batch.Payments[r.Index]):
		return "it paid another fee"
	}
	return ""
}

// droppedAt is the lowest height of the final chain that can prove the reason.
func (a *audit) droppedAt(p spec.Payment, reason string) (height uint64, ok bool) {
	user, used := a.usedBy[slot{p.From, p.Nonce}]
	own := used && user.ID == p.Digest(a.chain)
	switch reason {
	case spec.InsufficientFunds:
		return user.height, own
	case spec.Replaced:
		return user.height, used && !own && !p.ExpiredAt(a.batchHeaders[user.batch].Time)
	case spec.Expired:
		if header, known := a.batchHeaders[user.batch]; used && known && !p.ExpiredAt(header.Time) {
			return 0, false
		}
		// Times never decrease, so the proof lies above the last batch known to be in time.
		for height = uint64(len(a.final)); height > 0; height-- {
			batches := a.final[height].Batches
			if len(batches) == 0 {
				continue
			}
			if header, known := a.batchHeaders[batches[len(batches)-1]]; known && !p.ExpiredAt(header.Time) {
				break
			}
		}
		return height + 1, !own
	}
	return 0, false
}

// mayBecome is the receipt table, for two answers of one node. Any number of changes may lie between them.
func (a *audit) mayBecome(earlier, later record.Receipt) bool {
	switch {
	case earlier.Status == spec.Pending:
		return true
	case spec.Settled(earlier.Status):
		_, isOrder := a.signed[later.ID] // its reason may grow more exact
		return later.Status == earlier.Status && (later.Reason == earlier.Reason || isOrder || a.makers[later.ID] != nil)
	case later.Status == spec.Pending:
		return a.mayHaveLostDisk(earlier.Node, earlier.Answered, later.Answered)
	case earlier.Status == spec.Reverted:
		return true
	case later.Height != 0 && later.Fork <= earlier.Fork && !spec.Settled(later.Status):
		return later.Fork == earlier.Fork && later.Height == earlier.Height
	case later.Status == spec.Reverted:
		_, anchored := a.final[earlier.Height]
		return a.openedBy(earlier.Fork+1, later.Answered) && (!anchored || a.final[earlier.Height].Fork != earlier.Fork)
	}
	return true // the final chain decides, and untruth has compared with it
}

// mayHaveLostDisk says whether a node can have forgotten, between two moments, what it once said.
func (a *audit) mayHaveLostDisk(node int, from, to record.Time) bool {
	if !a.FaultsKnown {
		return (a.lostDisks == nil || slices.Contains(a.lostDisks, node)) && slices.ContainsFunc(a.Polls, func(p record.Poll) bool {
			return p.Node == node && !p.Ready && p.Answered >= from && p.Asked <= to
		})
	}
	return slices.ContainsFunc(a.Faults, func(f record.Fault) bool {
		return f.Node == node && (f.Kind == record.Wiped || f.Kind == record.Restored) && f.To >= from && f.From <= to
	})
}

// checkRolledBack holds the second half of the fourth promise.
func (a *audit) checkRolledBack() {
	rolledBack, dropped := map[spec.Hash]bool{}, map[spec.Hash]bool{} // the first says whether it had paid
	for _, block := range a.blocks {
		if block.Fork < uint64(len(a.resets)) && block.Height > a.resets[block.Fork].Checkpoint.Height {
			a.count("blocks discarded")
			for _, id := range block.Batches {
				for _, result := range a.batches[id].Signed() {
					if result.IsLead() {
						a.count("transactions rolled back")
					}
					if !result.IsPosting() && !result.IsTransfer() { // those follow their transaction
						rolledBack[result.ID] = rolledBack[result.ID] || result.Paid
					}
				}
			}
		}
	}
	for _, r := range a.Receipts {
		if r.Status == spec.Reverted && !rolledBack[r.ID] && (a.makers[r.ID] == nil || a.transactions[r.ID] != nil) {
			rolledBack[r.ID] = false
		}
		dropped[r.ID] = dropped[r.ID] || r.Status == spec.Dropped
	}
	a.Counts["payments rolled back"], a.Counts["receipts revoked"] = len(rolledBack), 0
	for id, paid := range rolledBack {
		result, included := a.outcomes[id]
		if paid && !result.Paid {
			a.count("receipts revoked")
		}
		if !included && !dropped[id] {
			a.violate(AtMostOnce, "payment %v was rolled back, and then neither re-included nor reported as dropped", id)
		}
	}
}
