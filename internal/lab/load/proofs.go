package load

import (
	"context"
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

const (
	// doubters wallets at a time wait at one node for a final receipt, and then ask for its proof.
	doubters = 16
	// proofTries nodes are asked, since one that has skipped to a snapshot may have the receipt and no proof.
	proofTries = 3
)

// A FinalReceipt is what a node told a wallet that takes no node's word.
type FinalReceipt struct {
	Number uint32     `json:"number"`
	ID     chain.Hash `json:"id"`
	Node   string     `json:"node"`
	// Asked is when the wallet turned to that node, and Answered when it had the receipt.
	Asked    time.Duration `json:"asked"`
	Answered time.Duration `json:"answered"`
	Receipt  chain.Receipt `json:"receipt"`
	// Proof is nil if no node gave one.
	Proof *receiptproof.Proof `json:"proof,omitempty"`
}

// doubt collects one payment's final receipt and proof after another, ever more seldom so that a long run's record stays small.
func (r *run) doubt(ctx context.Context) {
	for pause(ctx, rand.N(time.Second+max(r.now(), 0)/10)) {
		var number, node int
		r.with(func() {
			number = r.record.Sent - 1
			node = int(r.slot(uint32(max(number, 0))).node)
		})
		if number < 0 {
			continue
		}
		final := r.awaitSettled(ctx, uint32(number), node)
		if final.Receipt.Status != chain.StatusFinal {
			continue
		}
		final.Proof = r.fetchProof(ctx, final.Node, final.ID)
		final.Node = WithoutKey(final.Node)
		if ctx.Err() == nil {
			r.with(func() { r.record.FinalReceipts = append(r.record.FinalReceipts, final) })
		}
	}
}

// awaitSettled stays with a node for as long as that answers. It returns early if the payment is given up, or ctx ends.
func (r *run) awaitSettled(ctx context.Context, number uint32, node int) FinalReceipt {
	final := FinalReceipt{Number: number, Asked: r.now()}
	for gaveUp := false; !gaveUp && !final.Receipt.Status.Settled() && pause(ctx, retryGap); {
		final.ID, final.Node = r.signAgain([]uint32{number})[0].id, r.roster.urls[node] // a renewed order has a new ID
		receipt, err := callJSON[chain.Receipt](ctx, r.client, quickCall, final.Node+"/v1/payments/"+final.ID.String()+"?wait=final&timeout=2s", nil)
		final.Receipt, final.Answered = receipt, r.now()
		if err != nil {
			node, final.Asked = r.roster.pickEvenly(node), r.now()
		}
		r.with(func() { gaveUp = r.slot(number).gaveUp })
	}
	return final
}

// fetchProof holds only the node that said final to that word. Another may not have read the anchor's entry yet.
func (r *run) fetchProof(ctx context.Context, saidFinal string, id chain.Hash) *receiptproof.Proof {
	node := saidFinal
	for range proofTries {
		proof, err := callJSON[receiptproof.Proof](ctx, r.client, quickCall, node+"/v1/payments/"+id.String()+"/proof", nil)
		if err == nil && (node == saidFinal || proof.Anchored != nil) {
			return &proof
		}
		node = r.roster.urls[r.roster.pickEvenly()]
	}
	return nil
}
