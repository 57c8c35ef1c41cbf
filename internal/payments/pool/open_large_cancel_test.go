package pool

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/ledger"
)

// paidAfterACancel voids payments that each wait behind a gap, on links that lose nothing. Three seconds later another node
// is given the payments again, with those that close the gaps, and offers them to a proposer that is no owner.
func paidAfterACancel(t *testing.T, validators, payments int) (paid int) {
	// This is about the pace of a chain with the largest batches.
	const beat, mostTold = 250, 4096
	w := &web{t: t, inOrder: true}
	for range validators {
		w.nodes = append(w.nodes, newRig(t, roomy))
	}
	pass := func(beats int) {
		for range beats {
			w.now += beat
			for i, n := range w.nodes {
				n.HandOver(w.now, false, roomy, post{w, i})
				n.Tell(w.now, mostTold, post{w, i})
			}
			for _, l := range w.letters {
				w.nodes[l.to].deliver(w.now, Delivery{chain.Key{byte(l.from)}, w.now, l.notice}, l.payment)
			}
			w.letters = nil
		}
	}
	door, late, proposer := w.nodes[4], w.nodes[5], w.nodes[6]
	var first, waiting []chain.Payment
	for sender := range payments {
		first, waiting = append(first, pay(sender, 0)), append(waiting, pay(sender, 1))
	}
	door.submit(w.now, waiting...)
	pass(4)
	door.submit(w.now, voids(waiting)...)
	pass(12)
	late.submit(w.now, waiting...)
	late.submit(w.now, first...)
	late.HandOver(w.now, false, roomy, post{w, 5})
	_, block := proposer.Select(w.now, roomy, roomy, usualRation, []ledger.Lot{{Payments: late.offers(false)}})
	if len(block) < len(first) {
		t.Fatalf("the block has %d payments, and %d closed gaps", len(block), len(first))
	}
	for _, p := range block {
		if p.Nonce == 1 && !p.IsVoid() {
			paid++
		}
	}
	return paid
}

func TestOpenALateCopyBeatsALargeCancelInALargeSet(t *testing.T) {
	const payments = 500
	if paid := paidAfterACancel(t, 7, payments); paid > 0 {
		t.Fatalf("%d cancelled payments paid even in a small set", paid)
	}
	var wrong error
	if paid := paidAfterACancel(t, 150, payments); paid > 0 {
		wrong = fmt.Errorf("the block has %d of %d payments that were cancelled 3 s before", paid, payments)
	}
	openbug.Expect(t, wrong)
}
