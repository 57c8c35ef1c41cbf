package check

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
)

// eachPayment visits the record's payments in the blocks that keep accepts.
func eachPayment(r *load.Record, keep func(*load.Block) bool, visit func(b *load.Block, number uint32, paid bool)) {
	for i := range r.Blocks {
		b := &r.Blocks[i]
		if !keep(b) {
			continue
		}
		for _, batch := range b.Batches {
			for _, number := range r.Batches[batch].Paid {
				visit(b, number, true)
			}
			for _, number := range r.Batches[batch].Failed {
				visit(b, number, false)
			}
		}
	}
}

func anyBlock(*load.Block) bool { return true }

// checkPayments holds the blocks that clients were told of to the rule for rolled-back payments.
func (j *judge) checkPayments(part Part) {
	r := part.Record
	// A payment and its respend share a nonce or an order, so only one of the two may be on the chain.
	included := make([]bool, r.Sent)
	replaced := map[uint32]bool{}
	eachPayment(r, j.survived, func(b *load.Block, number uint32, _ bool) {
		i := number &^ load.Respent
		if included[i] {
			j.add(AtMostOnce, "the nonce or the order of payment %d was used again in block %d of fork %d", i, b.Height, b.Fork)
		}
		included[i] = true
		if number != i {
			replaced[i] = true
		}
	})
	rolledBack := make([]bool, r.Sent)
	eachPayment(r, anyBlock, func(b *load.Block, number uint32, paid bool) {
		i := number &^ load.Respent
		if paid && r.Plan.Overdraft(int(i)) {
			j.add(Ledger, "overdraft %d paid in block %d of fork %d", i, b.Height, b.Fork)
		}
		if number == i && (!included[i] || replaced[i]) {
			rolledBack[i] = true
		}
	})
	if part.Inspection == nil {
		return
	}
	asked := 0
	for _, fate := range part.Inspection.Fates {
		if int(fate.Number) >= r.Sent || !rolledBack[fate.Number] {
			continue
		}
		asked++
		if !fate.Included && fate.Status != chain.StatusDropped {
			j.add(AtMostOnce, "rolled-back payment %s was neither re-included nor reported dropped; its status is %q", fate.ID, fate.Status)
		}
	}
	if i := slices.Index(rolledBack, true); i >= 0 && asked == 0 {
		j.add(AtMostOnce, "rolled-back payment %d was neither re-included nor reported dropped", i)
	}
}
