package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A stamp keeps a caller's ID to one date for a day. But a plain payment leaves none, and a busy table forgets them early.
// Where either may hide one, the wallet looks among the like payments in the nodes' history before it signs.

const (
	// likesListed is how many payments a node lists, and likesProved how many of the like ones it is asked to prove.
	likesListed, likesProved = 100, 16
	// widestColumn is the widest that an ID is taken to have been padded to.
	widestColumn = 64
)

// An aliasSearch looks for the payments of an order's ID under another date or spelling.
type aliasSearch struct {
	client *Client
	order  *subject
	like   tx.Transfer
	// since and until are the seconds that stamps may not cover. An ID is taken from dayAgo on, and floor is the table's.
	since, until, dayAgo, floor uint64
}

// refuseAliases takes a refusal from any node that proves it. A node that fails refuses nothing, or it could stop every payment.
func (c *Client) refuseAliases(ctx context.Context, order *subject, steps []tx.Step, seen *sight) error {
	e, dayAgo := &order.envelope, seen.Second+1-min(seen.Second, tx.StampLife)
	since, until := dayAgo, max(seen.floor, min(seen.cutover, tx.Never-1))
	if e.Date != 0 && seen.cutover != 0 {
		since = min(since, e.Date)
	}
	if until < since || e.Made || e.Space != (chain.Key{}) || order.series != nil || len(steps[0].Transfers) == 0 {
		return nil
	}
	search := aliasSearch{c, order, steps[0].Transfers[0], since, until, dayAgo, seen.floor}
	asking, ctx := errgroup.WithContext(ctx)
	for _, node := range slices.DeleteFunc(c.nodes.InTurn(), c.nodes.Hangs) {
		asking.Go(func() error {
			briefly, cancel := context.WithTimeout(ctx, c.nodes.Patience)
			defer cancel()
			asked, refusal := time.Now(), search.at(briefly, node)
			if briefly.Err() != nil && ctx.Err() == nil {
				c.nodes.NoteFailure(node, asked)
			}
			return refusal
		})
	}
	return asking.Wait()
}

func (a aliasSearch) at(ctx context.Context, node string) error {
	payer := a.order.envelope.Payer.Account
	rows, more := a.list(ctx, node, payer, true)
	if more { // one of the two accounts is likely to be quiet
		received, _ := a.list(ctx, node, a.like.To, false)
		rows = append(rows, received...)
	}
	var likes []chain.Hash
	for _, row := range rows {
		p := &row.Payment
		if p.From != payer || p.To != a.like.To || p.Amount != a.like.Amount {
			continue
		} else if transfer, isTransfer := tx.ReadTransfer(p); isTransfer && row.Receipt.Time.Seconds() <= a.floor {
			likes = append(likes, transfer.Transaction)
		} else if a.isPlainAlias(p, row.Receipt.Time) {
			likes = slices.Insert(likes, 0, p.ID(a.client.ChainID()))
		}
	}
	proving, ctx := errgroup.WithContext(ctx)
	for _, id := range likes[:min(len(likes), likesProved)] {
		proving.Go(func() error {
			if o, err := a.client.prove(ctx, node, id); err == nil && a.isAlias(o) {
				return fmt.Errorf("%w: %q has been paid with another date or spelling, by %s", ErrKeyReused, a.order.id, id)
			}
			return nil
		})
	}
	return proving.Wait()
}

func (a aliasSearch) list(ctx context.Context, node string, account chain.Key, sent bool) (_ []api.AccountPayment, more bool) {
	reference, _ := a.like.Reference.Short() // a long one is listed as 0
	var page api.AccountHistory
	url := fmt.Sprintf("%s/v1/accounts/%s/payments?version=%d&sent=%t&order=newest&limit=%d&reference=%d&since=%s&until=%s",
		node, account, api.PostingsVersion, sent, likesListed, reference, secondText(a.since), secondText(a.until+1))
	if a.client.nodes.Call(ctx, url, 0, nil, &page) != nil {
		return nil, false
	}
	return page.Payments[:min(len(page.Payments), likesListed)], page.More
}

func (a aliasSearch) isAlias(o Outcome) bool {
	own := &a.order.envelope
	if t := o.Transaction; t != nil {
		e := t.Envelope()
		return o.Receipt.Status.Paid() && e.Payer.Account == own.Payer.Account && e.UndatedKey() == own.UndatedKey() && e.Date != own.Date && o.Receipt.Time.Seconds() >= a.dayAgo
	}
	return o.Receipt.Status.Paid() && o.Payment.From == own.Payer.Account && a.isPlainAlias(o.Payment, o.Receipt.Time)
}

// isPlainAlias can only try likely dates and spellings, since a plain payment has just their hash.
func (a aliasSearch) isPlainAlias(p *chain.Payment, at chain.Time) bool {
	id, date := a.order.id, a.order.envelope.Date
	if p.Kind() != chain.KindOrder || p.OrderKey() == a.order.envelope.Key() {
		return false
	}
	is := func(id string, date uint64) bool {
		return chain.Order{Payer: p.From, ID: id, Placed: date}.Key() == p.OrderKey()
	}
	if slices.ContainsFunc(spellingsOf(id), func(id string) bool { return is(id, date) }) {
		return true
	}
	// A fresh order was signed from its date, and a renewed one had that or a midnight.
	dates := []uint64{0, p.Since(), p.Since() - p.Since()%tx.StampLife}
	for near := date - min(date, tx.MaxLife); date != 0 && near <= min(date+tx.MaxLife, p.Since()); near++ {
		dates = append(dates, near)
	}
	return at.Seconds() >= a.dayAgo && slices.ContainsFunc(dates, func(date uint64) bool { return is(id, date) })
}

// spellingsOf returns those that typing, pasting and columns of a fixed width leave. One release signed an ID as it was given.
func spellingsOf(id string) []string {
	spellings, ends := []string{norm.NFD.String(id)}, []string{"", " ", "  ", "\u00a0"}
	for _, before := range ends {
		for _, after := range ends {
			spellings = append(spellings, before+id+after)
		}
	}
	for spaces := 3; len([]rune(id))+spaces <= widestColumn; spaces++ {
		spellings = append(spellings, id+strings.Repeat(" ", spaces))
	}
	return spellings
}
