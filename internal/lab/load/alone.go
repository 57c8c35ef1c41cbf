package load

import (
	"context"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// payAlone is a wallet that posts one payment and waits for a block to
// hold it. If the payment is refused or late, it is sent again with the others, and the wallet waits on.
func (r *run) payAlone(ctx context.Context, p signed) {
	wallet, node := r.proxy, r.roster.pick()
	if !r.KeepAlive {
		wallet = newWalletClient()
		defer wallet.Close()
	}
	r.with(func() { r.handOver(p.number, r.slot(p.number), node, r.now()) })
	receipt, err := callJSON[chain.Receipt](ctx, wallet, quickCall, r.roster.urls[node]+"/v1/payments",
		&posting{"application/json", p.payment.AppendJSON(nil)})
	r.takeAnswer(ctx, node, []signed{p}, []api.Outcome{{Receipt: receipt}}, err, true)
	answered := r.awaitReceipt(ctx, wallet, node, &p)
	r.with(func() { r.record.Alone = append(r.record.Alone, Alone{p.number, answered}) })
}

// awaitReceipt returns when a node said that a block holds the payment, with the result that it was made to have.
func (r *run) awaitReceipt(ctx context.Context, wallet *Client, node int, p *signed) time.Duration {
	for gaveUp := false; !gaveUp; {
		url := r.roster.urls[node] + "/v1/payments/" + p.id.String() + "?wait=committed"
		receipt, err := callJSON[chain.Receipt](ctx, wallet, slowCall, url, nil)
		if err == nil && receipt.Status.Decided() {
			if receipt.ID != p.id || receipt.Status.Paid() == r.Plan.Overdraft(int(p.number)) {
				return Never
			}
			return r.now()
		}
		if err != nil {
			node = r.roster.pick(node)
		}
		r.with(func() { gaveUp = r.slot(p.number).gaveUp })
		if !pause(ctx, 10*retryGap) {
			break
		}
	}
	return Never
}
