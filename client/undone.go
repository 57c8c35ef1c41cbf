package client

import (
	"cmp"
	"context"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// lapseUnopened is for an order whose account a reset has undone. No proof can show a missing account, but accounts never
// close, so the nodes' word at an anchored block past the expiry shows that nothing paid. A cancel still gets the refusal.
func (e *errand) lapseUnopened(ctx context.Context, refusal error) error {
	p := e.entry.Payment
	if p == nil {
		return refusal
	}
	anchored, err := e.client.anchoredTime(ctx)
	if err != nil || !p.ExpiredAt(anchored) {
		return cmp.Or(err, refusal)
	}
	if committed, _, err := e.client.account(ctx, e.payer); err != nil || committed.exists {
		return cmp.Or(err, refusal)
	}
	err = e.shelf.Use(ctx, func(b *book.Book) {
		if e.entry = b.Latest(e.entry); e.entry.State.Live() && book.Same(e.entry.Payment, p) {
			e.entry = b.Put(e.entry.Lapsed().InState(Lapsed))
		}
	})
	if e.aim == toCancel {
		return cmp.Or(err, refusal)
	}
	return err
}

// anchoredTime returns that of the last anchored batch. Later answers must come from that batch or beyond.
func (c *Client) anchoredTime(ctx context.Context) (chain.Time, error) {
	var p receiptproof.Rules
	known := c.trust.FloorNow(ctx)
	err := c.nodes.Persist(ctx, func(node string) error {
		p = receiptproof.Rules{}
		covers, err := c.nodes.Ask(ctx, node+"/v1/rules/proof", 0, nil, &p)
		if err := cmp.Or(err, known.Check(covers)); err != nil {
			return nodes.Plain(err)
		}
		return c.trust.CheckAnchored(ctx, p.Anchored, func(checker receiptproof.Checker) error {
			_, block, err := checker.VerifyRules(&p, c.nodes.Genesis.LedgerRules())
			if err == nil {
				c.trust.NoteProven(&block, true)
			}
			return err
		})
	})
	return p.Batch.Time, err
}
