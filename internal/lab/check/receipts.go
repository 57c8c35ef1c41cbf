package check

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/rules"
)

var dropReasons = []chain.Reason{"insufficient_funds", "replaced", "expired", "already_paid", "cancelled", "stopped", "too_old", "converted"}

// checkTrails checks each receipt that a client kept against the blocks, and each change against the table.
func (j *judge) checkTrails(r *load.Record) {
	blocks := map[position]*load.Block{}
	for i := range r.Blocks {
		blocks[position{r.Blocks[i].Fork, r.Blocks[i].Height}] = &r.Blocks[i]
	}
	// paid has the payments with a trail, and whether they paid in the end.
	paid := map[uint32]bool{}
	for _, trail := range r.Trails {
		paid[trail.Number] = false
	}
	eachPayment(r, j.survived, func(_ *load.Block, number uint32, result bool) {
		if _, trailed := paid[number]; trailed && result {
			paid[number] = true
		}
	})
	lapsed := map[chain.Hash]bool{}
	for _, renewal := range r.Renewals {
		lapsed[renewal.Lapsed] = true
	}
	for _, trail := range r.Trails {
		for i, step := range trail.Steps {
			receipt := step.Receipt
			if i > 0 {
				j.checkChange(&trail, trail.Steps[i-1].Receipt, receipt)
			}
			if block := blocks[position{receipt.Fork, receipt.Height}]; block != nil && !holds(r, block, trail.Number, receipt) {
				j.add(Receipts, "%s called payment %s %s, which that block does not bear out", trail.Node, receipt.ID, describe(receipt))
			}
			j.checkStatus(&trail, receipt, r.Origin().Add(step.At), paid[trail.Number] && !lapsed[receipt.ID])
		}
	}
}

func (j *judge) checkChange(trail *load.Trail, before, after chain.Receipt) {
	if !mayFollow(before, after, j.wasDiscarded(before)) {
		j.add(Receipts, "%s changed payment %s from %s to %s", trail.Node, after.ID, describe(before), describe(after))
	}
}

func (j *judge) wasDiscarded(r chain.Receipt) bool { return j.discardedBy(r.Fork, r.Height) != 0 }

func (j *judge) checkStatus(trail *load.Trail, r chain.Receipt, at time.Time, paid bool) {
	switch r.Status {
	case chain.StatusPending:
	case chain.StatusCommitted, chain.StatusFailed, chain.StatusFinal:
		if r.Height == 0 {
			j.add(Receipts, "%s called payment %s %s but named no block", trail.Node, r.ID, r.Status)
		} else if r.Status == chain.StatusFinal && (j.wasDiscarded(r) || !j.log.anchoredBy(r.Height, at)) {
			j.add(Finality, "%s called payment %s %s, which was not anchored", trail.Node, r.ID, describe(r))
		}
	case chain.StatusDropped:
		if paid {
			j.add(Receipts, "%s called payment %s dropped, and it paid", trail.Node, r.ID)
		} else if r.Height != 0 && (j.wasDiscarded(r) || !j.log.anchoredBy(r.Height, at)) {
			j.add(Finality, "%s called payment %s %s, which was not anchored", trail.Node, r.ID, describe(r))
		} else if !slices.Contains(dropReasons, r.Reason) {
			j.add(Receipts, "%s dropped payment %s for the unknown reason %q", trail.Node, r.ID, r.Reason)
		}
	case chain.StatusReverted:
		if len(j.log.entries) > 0 && !slices.ContainsFunc(j.log.resets, func(x reset) bool { return x.deadline.Before(at.Add(clockSlack)) }) {
			j.add(Receipts, "%s called payment %s reverted before any reset", trail.Node, r.ID)
		}
	default:
		j.add(Receipts, "%s gave payment %s the unknown status %q", trail.Node, r.ID, r.Status)
	}
}

// mayFollow holds a changed receipt to the table, and to its place unless its block was discarded.
func mayFollow(before, after chain.Receipt, discarded bool) bool {
	samePlace := before.Fork == after.Fork && before.Height == after.Height && before.Batch == after.Batch && before.Index == after.Index
	switch inBlock := !discarded && (before.Status == chain.StatusCommitted || before.Status == chain.StatusFailed); {
	case !rules.MayFollow(before.Status, after.Status, discarded), inBlock && before.Status == after.Status:
		return false
	case before.Status == chain.StatusFinal, inBlock && after.Status == chain.StatusFinal:
		return samePlace
	}
	return true
}

// holds reports whether a block bears out a receipt that names it.
func holds(r *load.Record, block *load.Block, number uint32, receipt chain.Receipt) bool {
	paid := receipt.Status == chain.StatusCommitted || receipt.Status == chain.StatusFinal
	if !paid && receipt.Status != chain.StatusFailed && receipt.Reason != chain.ReasonInsufficientFunds {
		return true // it does not say that the payment is in the block
	}
	return slices.ContainsFunc(block.Batches, func(i int) bool {
		numbers := r.Batches[i].Failed
		if paid {
			numbers = r.Batches[i].Paid
		}
		_, found := slices.BinarySearch(numbers, number)
		return found && r.Batches[i].ID == receipt.Batch
	})
}

func describe(r chain.Receipt) string {
	if r.Height == 0 {
		return fmt.Sprintf("%q", r.Status)
	}
	return fmt.Sprintf("%q in block %d of fork %d", r.Status, r.Height, r.Fork)
}
