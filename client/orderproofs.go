package client

import (
	"context"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// A report is a node's word on an order, and the proof that some payment with the order's key has entered, if it gave one.
type report struct {
	receiptproof.OrderReport
	entered *Outcome
}

// ended reports whether the node says that the posted payment can't decide the order any more.
func (r *report) ended() bool {
	return r.Final || r.Lapsed || (r.Posted != nil && r.Posted.Status == chain.StatusDropped)
}

func (r *report) String() string {
	if r.Outcome == chain.OrderOpen && r.Posted != nil && r.Posted.Reason != "" {
		return fmt.Sprintf("it says that the payment is %.20s (%.20s)", r.Posted.Status, r.Posted.Reason)
	}
	return fmt.Sprintf("it says that the order is %s, and proves nothing firm enough", r.Outcome)
}

// postOrder posts a payment, void or stop, and waits a while for whatever decides its order.
func (c *Client) postOrder(ctx context.Context, node string, p *chain.Payment, want Firmness, hold time.Duration) (*report, error) {
	r, url := new(report), fmt.Sprintf("%s/v1/orders?wait=%s&timeout=%dms&headers=%d", node, want, hold.Milliseconds(), trust.HeadersInProof)
	if err := c.nodes.Call(ctx, url, hold+api.NewSenderHold(c.nodes.Genesis), p, &r.OrderReport); err != nil {
		return nil, err
	}
	return r, c.checkReport(ctx, node, r, p.From, p.OrderKey())
}

func (c *Client) getOrder(ctx context.Context, node string, payer chain.Key, key chain.OrderKey, since uint64) (*report, error) {
	r, url := new(report), fmt.Sprintf("%s/v1/accounts/%s/orders/%s?since=%d&headers=%d", node, payer, keeper.KeyText(key), since, trust.HeadersInProof)
	var err error
	c.nodes.Deepest(node, func() (covers api.Coverage, cutShort bool) {
		*r = report{}
		covers, err = c.nodes.AskOnce(ctx, url, 0, nil, &r.OrderReport)
		return covers, nodes.Lacks(err) || (err == nil && r.Final && r.Proof == nil)
	})
	if nodes.Lacks(err) {
		return r, nil
	} else if err != nil {
		return nil, nodes.Plain(err)
	}
	return r, c.checkReport(ctx, node, r, payer, key)
}

func (c *Client) finderFor(payer chain.Key) keeper.Finder {
	return func(ctx context.Context, node string, record chain.OrderRecord) ([]book.Proof, error) {
		r, err := c.getOrder(ctx, node, payer, record.Key, record.Second)
		if err != nil || r.entered == nil {
			return nil, err
		}
		return []book.Proof{r.entered.forBook()}, nil
	}
}

func (c *Client) checkReport(ctx context.Context, node string, r *report, payer chain.Key, key chain.OrderKey) error {
	if r.Proof == nil {
		return nil
	}
	if p := &r.Proof.Payment; p.From != payer || !p.Kind().NamesOrder() || p.OrderKey() != key {
		return nil // a stop or a conversion does not show that the order had not entered before it
	}
	outcome, err := c.verify(ctx, node, r.Proof, r.Proof.Payment.ID(c.ChainID()))
	if err == nil && !outcome.Receipt.Batch.IsZero() {
		r.entered = &outcome
	}
	return nodes.Plain(err)
}
