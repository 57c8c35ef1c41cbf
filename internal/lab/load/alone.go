package load

import (
	"context"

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
	path, post := p.alone()
	url := r.roster.urls[node] + path
	if r.OneCall {
		url += "?wait=committed"
	}
	receipt, err := callJSON[chain.Receipt](ctx, wallet, slowCall, url, post)
	r.takeAnswer(ctx, node, []signed{p}, []api.Outcome{{Receipt: receipt}}, err, true)
	if !receipt.Status.Decided() {
		receipt = r.awaitReceipt(ctx, wallet, node, &p)
	}
	answered := Never
	if receipt.ID == p.id && receipt.Status.Paid() != r.Plan.Overdraft(int(p.number)) {
		answered = r.now()
	}
	r.with(func() { r.record.Alone = append(r.record.Alone, Alone{p.number, answered}) })
}

// awaitReceipt asks until the payment is decided. It returns no receipt if the wallet gives up.
func (r *run) awaitReceipt(ctx context.Context, wallet *Client, node int, p *signed) chain.Receipt {
	for gaveUp := false; !gaveUp; {
		url := r.roster.urls[node] + "/v1/payments/" + p.id.String() + "?wait=committed"
		receipt, err := callJSON[chain.Receipt](ctx, wallet, slowCall, url, nil)
		if err == nil && receipt.Status.Decided() {
			return receipt
		}
		if err != nil {
			node = r.roster.pick(node)
		}
		r.with(func() { gaveUp = r.slot(p.number).gaveUp })
		if !pause(ctx, 10*retryGap) {
			break
		}
	}
	return chain.Receipt{}
}
