package load

import (
	"context"
	"encoding/json"
	"math"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

// One in so many of a sender's transactions has a caller's ID with a date. The others have made IDs.
const callersEvery = 4

// transacts draws the plan's share of the senders, from the other end than those that pay by plain orders.
// Their voids, stops and overdrafts stay plain, since a transaction never fails.
func (p *purse) transacts(sender uint32) bool {
	return 1-place01(sender) <= p.record.Plan.Transactions && p.paysByOrder(sender)
}

// place01 spreads the senders evenly from 0 up to 1.
func place01(sender uint32) float64 {
	const golden = 0x9e3779b9
	return float64(sender*golden) / (1 << 32)
}

// draft returns the transaction that is sent in a payment's place, or nil if the payment itself is.
func (p *purse) draft(payment *chain.Payment, t ticket) *tx.Draft {
	if payment.Kind() != chain.KindOrder || p.record.Plan.Overdraft(int(t.number&^Respent)) || !p.transacts(t.sender) {
		return nil
	}
	o, since := p.order(t.part, t.number, payment.From)
	return must.Get(tx.NewDraft(tx.Envelope{
		Chain: p.record.ChainID, Payer: tx.Authority{Account: o.Payer}, ID: tx.HashID(o.ID), Date: o.Placed, Made: t.number%callersEvery != callersEvery-1,
		Since: since, Expiry: since + tx.MaxLife, MaxFee: math.MaxUint64,
	}, tx.Step{Transfers: []tx.Transfer{{To: payment.To, Amount: payment.Amount, Reference: tx.ShortReference(payment.Reference)}}}))
}

// withSignature completes a draft of one step.
func withSignature(d *tx.Draft, claim chain.Claim) *tx.Signed {
	must.Do(d.Add(tx.Signature{By: tx.Keyholder{Scheme: tx.Ed25519, Key: claim.Key}, Value: claim.Signature}))
	return must.Get(d.Step(0))
}

// byRoute parts plain payments from transactions.
func byRoute(payments []signed) [2][]signed {
	isTransaction := func(p signed) bool { return p.transaction != nil }
	if !slices.ContainsFunc(payments, isTransaction) {
		return [2][]signed{payments}
	}
	var routes [2][]signed
	for _, p := range payments {
		if isTransaction(p) {
			routes[1] = append(routes[1], p)
		} else {
			routes[0] = append(routes[0], p)
		}
	}
	return routes
}

// alone returns the path and the JSON with which a wallet posts only this.
func (p *signed) alone() (path string, post *posting) {
	if p.transaction == nil {
		return "/v1/payments", &posting{"application/json", p.payment.AppendJSON(nil)}
	}
	return "/v1/transactions", &posting{"application/json", must.Get(json.Marshal(api.Transaction{Bytes: p.transaction.Bytes()}))}
}

// postTransactions is postBulk for those.
func (c *Client) postTransactions(ctx context.Context, node string, transactions []signed) ([]api.Outcome, error) {
	var body []byte
	for i := range transactions {
		body = api.AppendTransaction(body, transactions[i].transaction.Bytes())
	}
	answer, err := callJSON[api.BulkAnswer](ctx, c, quickCall, node+"/v1/transactions", &posting{api.TransactionsType, body})
	if err != nil {
		return nil, err
	}
	return answer.Outcomes(len(transactions))
}
