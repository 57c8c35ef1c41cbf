package keeper

import (
	"context"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

// Census gives the book all of the key's records that the table still has, and counts the payments up to there.
func (k *Keeper) Census(ctx context.Context, node string) (c book.Census, err error) {
	if c.Since, err = k.firstUnread(ctx, node); err != nil {
		return c, err
	}
	whole, err := k.readTable(ctx, node, chain.AllOrders, c.Since)
	if err != nil {
		return c, err
	}
	// That may have come in parts, from several blocks. A count needs the account and its latest records from one proof.
	var recent uint64
	t := tableReading{Keeper: k, node: node, since: whole.Second, take: func(records []book.Record) error {
		for _, r := range records {
			if r.Key != chain.ConversionKey {
				recent++
			}
		}
		return nil
	}}
	s, err := t.readPart(ctx, chain.AllOrders)
	c.Until, c.Sent, c.Account = whole.Second, s.Account.Sent()-recent, s.Account
	return c, err
}

// firstUnread returns the first second that the table has and the book may lack.
func (k *Keeper) firstUnread(ctx context.Context, node string) (since uint64, err error) {
	s, err := k.SeeAccount(ctx, node)
	if err == nil {
		s, err = k.readTable(ctx, node, chain.OrderRange{First: chain.ConversionKey, Last: chain.ConversionKey}, s.Second)
	}
	if err != nil {
		return 0, err
	} else if s.Floor != 0 {
		since = s.Floor + 1
	}
	return Consult(ctx, k, func(b *book.Book) (uint64, error) { return max(since, b.Through), nil })
}
