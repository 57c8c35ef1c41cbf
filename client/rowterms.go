package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A record names no terms, and two rows can share a key. So a row counts as paid only once its payment is proven, or no node has that any more.

var errUnshown = errors.New("it does not list some of the payroll's payments")

// learnTerms gives the book the terms on which a payroll's keys were paid.
func (k *keeper) learnTerms(ctx context.Context, name string, placed uint64) error {
	var records []chain.OrderRecord
	if err := k.save(ctx, func(b *book) { records = b.paidOnUnknownTerms(name, placed) }); err != nil || len(records) == 0 {
		return err
	}
	proven, err := k.client.proveTerms(ctx, k.payer, records)
	return errors.Join(err, k.save(ctx, func(b *book) {
		for r, t := range proven {
			b.paidOn[r] = cmp.Or(t, b.paidOn[r])
		}
	}))
}

// paidOnUnknownTerms returns a payroll's records of payment that no row of the book owns, and that have not been looked up.
func (b *book) paidOnUnknownTerms(name string, placed uint64) (unknown []chain.OrderRecord) {
	for round := range b.openRound(name, placed) + 1 {
		for _, records := range b.inSeries(series(b.payer, name, placed, round).Key().Series) {
			for _, r := range records {
				if _, known := b.paidOn[r.OrderRecord]; !known && r.Outcome == chain.OrderPaid && r.Meets(placed) {
					unknown = append(unknown, r.OrderRecord)
				}
			}
		}
	}
	if !slices.ContainsFunc(unknown, func(r chain.OrderRecord) bool { return b.open[r.Key] == "" }) {
		return unknown
	}
	for _, e := range b.orders {
		if p := e.Payment; e.State == Paid && e.paid() && e.In(name) {
			b.paidOn[chain.OrderRecord{Key: p.OrderKey(), Second: e.Receipt.Time.Seconds(), Since: p.Since(), Outcome: chain.OrderPaid}] = e.terms()
		}
	}
	return slices.DeleteFunc(unknown, func(r chain.OrderRecord) bool { _, known := b.paidOn[r]; return known })
}

// proveTerms finds the payments behind some of a payer's records. The terms are zero for one that the nodes have pruned.
// With an error, it returns those that it has proven.
func (c *Client) proveTerms(ctx context.Context, payer chain.Key, records []chain.OrderRecord) (map[chain.OrderRecord]terms, error) {
	bySecond := map[uint64]*termsSearch{}
	for _, r := range records {
		if bySecond[r.Second] == nil {
			bySecond[r.Second] = &termsSearch{c, payer, r.Second, map[chain.OrderKey]bool{}, map[chain.OrderKey]terms{}}
		}
		bySecond[r.Second].wanted[r.Key] = true
	}
	known := c.proven.now()
	err := c.persist(ctx, func(node string) error {
		var searches errgroup.Group
		searches.SetLimit(proofsAtOnce)
		for _, s := range bySecond {
			searches.Go(func() error { return s.read(ctx, node, known.final) })
		}
		err := searches.Wait()
		for _, s := range bySecond {
			if err == nil && len(s.wanted) > 0 {
				return pruned{errUnshown}
			}
		}
		return err
	})
	if errors.Is(err, errUnshown) {
		err = nil
	}
	proven := make(map[chain.OrderRecord]terms, len(records))
	for _, r := range records {
		if t, found := bySecond[r.Second].found[r.Key]; found || err == nil {
			proven[r] = t
		}
	}
	return proven, err
}

// A termsSearch looks for some keys among a payer's payments of one second.
type termsSearch struct {
	*Client
	payer  chain.Key
	second uint64
	wanted map[chain.OrderKey]bool
	found  map[chain.OrderKey]terms
}

// read proves those that a node lists.
func (s *termsSearch) read(ctx context.Context, node string, final chain.Height) error {
	for cursor, end := "", time.Now().Add(s.longestStay(ctx)); len(s.wanted) > 0; {
		if time.Now().After(end) {
			return errEndless
		}
		page, err := s.sentPage(ctx, node, sentQuery{s.payer, s.second, s.second + 1, final}, cursor)
		if err != nil {
			return err
		}
		isOther := func(row api.AccountPayment) bool {
			return row.Payment.From != s.payer || row.Payment.Kind() != chain.KindOrder || !s.wanted[row.Payment.OrderKey()]
		}
		proofs, err := s.proveListed(ctx, node, slices.DeleteFunc(page.Payments, isOther))
		for _, o := range proofs {
			if key := o.Payment.OrderKey(); o.Receipt.Time.Seconds() == s.second {
				delete(s.wanted, key)
				s.found[key] = termsOf(o.Payment)
				end = time.Now().Add(s.longestStay(ctx))
			}
		}
		if cursor = page.Next; err != nil || !page.More {
			return err
		}
	}
	return nil
}
