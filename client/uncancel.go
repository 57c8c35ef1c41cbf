package client

import (
	"context"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// An asOf is the anchored batch at which a payer chose to pay cancelled rows. Its second is 0 if that is not known.
type asOf struct {
	tip    chain.BatchRef
	second uint64
	// within has the payroll's cancels of that second which are proven to be no later.
	within map[chain.OrderRecord]bool
}

// uncancels goes by the second too, since a record may have a later batch's seq.
func (p *Preview) uncancels(b *book.Book, row *book.Entry) bool {
	cancel, _ := b.LastOutcome(row, p.seen)
	return p.payroll.IfCancelled != Skip && (cancel.Seq <= p.asOf.tip.Seq || cancel.Second < p.asOf.second || p.asOf.within[cancel.OrderRecord])
}

// dateChoice goes before any call to a node, which may take long.
func (w *Wallet) dateChoice(ctx context.Context, payroll *Payroll) error {
	if payroll.IfCancelled != PayAnyway || payroll.Answering != nil {
		return nil
	}
	return nodes.Retry(ctx, func() error {
		terms, err := w.client.trust.FreshTerms(ctx, 0)
		if err != nil {
			return fmt.Errorf("ask the anchor for its checkpoint: %w", nodes.Plain(err))
		}
		payroll.Answering = &Preview{asOf: asOf{tip: terms.Checkpoint.Tip}}
		return nil
	})
}

// choiceAsOf returns a sight's own moment, if the payer has yet to choose.
func (w *Wallet) choiceAsOf(ctx context.Context, payroll *Payroll, s book.Sight) asOf {
	if payroll.IfCancelled != PayAnyway || payroll.Answering == nil {
		return asOf{tip: chain.BatchRef{Seq: s.Seq}, second: s.Second}
	}
	chosen := payroll.Answering.asOf
	chosen.within = map[chain.OrderRecord]bool{}
	_ = w.client.nodes.Sweep(ctx, func(node string) error { return w.placeCancels(ctx, node, payroll, &chosen) }) // or else they stand
	return chosen
}

func (w *Wallet) placeCancels(ctx context.Context, node string, payroll *Payroll, chosen *asOf) error {
	if chosen.second == 0 {
		headers, err := w.client.trust.Headers(ctx, node, chosen.tip, 1)
		if err != nil {
			return err
		}
		chosen.second = headers[0].Time.Seconds()
	}
	var ties []chain.OrderRecord
	err := w.shelf.Use(ctx, func(b *book.Book) {
		ties = b.Rounds(payroll.Name, book.Seconds(payroll.Placed)).CancelsOf(chosen.second)
	})
	for _, cancel := range ties {
		proofs, err := w.client.finderFor(w.payer)(ctx, node, cancel)
		if err != nil {
			return err
		}
		chosen.within[cancel] = len(proofs) > 0 && proofs[0].Seq <= chosen.tip.Seq && proofs[0].Receipt.Time.Seconds() == cancel.Second
	}
	return err
}
