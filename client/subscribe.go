package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// Subscribe gives take each page of the final payments to a list's addresses, from a cursor on, until ctx ends or take fails.
// Save each page's Next together with what it credits, and no deposit is credited twice, whichever node gives it.
// Begin at FinalCursor, or with an empty cursor at the chain's start. If no node has the blocks since then, it fails with a Refusal.
//
// Every payment is proven. That none is left out is one node's word: see Each and ScanDeposits.
func (c *Client) Subscribe(ctx context.Context, list *Watchlist, cursor string, take func(Page) error) error {
	for {
		page, err := c.deposits(ctx, list, Query{Cursor: cursor}, c.nodes.Patience)
		if err == nil && cursor == "" && page.FromHeight > 1 {
			return api.Refuse(api.CodeGone, "the nodes keep no payments from before block %d; name an archive, "+
				"or begin at a FinalCursor from before the addresses were given out", page.FromHeight)
		}
		if err == nil && page.Next != cursor {
			cursor, err = page.Next, take(page)
		}
		if err != nil {
			return err
		}
	}
}

// Deposits returns one page of what Subscribe gives, with up to limit payments. It does not wait for any.
func (c *Client) Deposits(ctx context.Context, list *Watchlist, cursor string, limit int) (Page, error) {
	return c.deposits(ctx, list, Query{Cursor: cursor, Limit: limit}, 0)
}

func (c *Client) deposits(ctx context.Context, list *Watchlist, q Query, wait time.Duration) (Page, error) {
	q.FinalOnly = true
	return c.bestPage(ctx, q, func(node string, known nodes.Floor) (Page, error) {
		size := len(list.all())
		first, err := c.depositsAt(ctx, node, list, q, known, wait)
		if err != nil || size == len(list.all()) {
			return first, err
		}
		// The page may have passed a deposit to a new address, so it is read again. An address that is added
		// during this second reading is paid only after all that the first one passed, so the page ends there.
		page, err := c.depositsAt(ctx, node, list, q, known, 0)
		end, _ := api.ParseCursor(first.Next)
		if next, _ := api.ParseCursor(page.Next); err == nil && next.Compare(end) > 0 {
			page.Outcomes = slices.DeleteFunc(page.Outcomes, func(o Outcome) bool { return o.place.Compare(end) > 0 })
			page.Next, page.More = first.Next, true
		}
		return page, err
	})
}

func (c *Client) depositsAt(ctx context.Context, node string, list *Watchlist, q Query, known nodes.Floor, wait time.Duration) (Page, error) {
	values := url.Values{"cursor": {q.Cursor}, "timeout": {wait.String()}}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	var said api.AccountHistory
	err := c.withWatchlist(ctx, node, list, func(url string) error {
		covers, err := c.nodes.AskOnce(ctx, url+"/payments?"+values.Encode(), wait, nil, &said)
		if err == nil && !said.More {
			err = known.Check(covers)
		}
		return err
	})
	if err != nil {
		return Page{}, err
	}
	page := Page{Next: said.Next, More: said.More, FromHeight: said.FromHeight}
	if page.Outcomes, err = c.proveRows(ctx, node, Final, list.isPaidBy, said.Payments, c.rows, proofsAtOnce); err != nil {
		return Page{}, nodes.Plain(err)
	} else if i := slices.IndexFunc(page.Outcomes, isUnpaid); i >= 0 {
		return Page{}, fmt.Errorf("it lists payment %s as a deposit, though that did not pay", page.Outcomes[i].Receipt.ID)
	} else if page.More && page.Next == q.Cursor {
		return Page{}, errors.New("it says that there is more, but its cursor does not move")
	}
	return page, q.checkOrder(page)
}

func (w *Watchlist) isPaidBy(p *chain.Payment) bool { return p.Kind().Credits() && w.Has(p.To) }

func isUnpaid(o Outcome) bool { return !o.Receipt.Status.Paid() }
