package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strconv"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client/internal/nodes"
)

// Subscribe gives take each page of the final payments to a list's addresses, from a cursor on, until ctx ends or take fails.
// Save each page's Next together with what it credits, and no deposit is credited twice, whichever node gives it.
// Begin at FinalCursor, or with an empty cursor at the chain's start. If no node has the blocks since then, it fails with a Refusal.
//
// Every payment is proven. No one node can leave any out, unless Config.Witnesses is 1. While no page comes, it warns Config.Log.
func (c *Client) Subscribe(ctx context.Context, list *Watchlist, cursor string, take func(Page) error) error {
	for l := c.depositsTo(list, Query{Cursor: cursor}, c.nodes.Patience); ; {
		page, err := l.readAloud(ctx)
		switch {
		case err != nil:
			return err
		case l.q.Cursor == "" && page.FromHeight > 1:
			return fmt.Errorf("%w: %w", nodes.ErrRefused, api.Refuse(api.CodeGone, "the nodes keep no payments from before block %d; "+
				"name an archive, or begin at a FinalCursor from before the addresses were given out", page.FromHeight))
		case page.Next != l.q.Cursor:
			if err := take(page); err != nil {
				return err
			}
			l.q.Cursor = page.Next
		}
	}
}

// readAloud is read, with a warning each time that the nodes have had long enough.
func (l *listing) readAloud(ctx context.Context) (page Page, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		page, err = l.read(ctx)
	}()
	for began := time.Now(); ; {
		select {
		case <-done:
			return page, err
		case <-time.After(l.nodes.Absence()):
			cmp.Or(l.log, slog.Default()).Warn("a subscription to deposits is held up",
				"for", time.Since(began).Round(time.Second), "cause", *cmp.Or(l.trouble.Load(), &errStillReading))
		}
	}
}

// Deposits returns a page of what Subscribe gives, with up to limit payments. It does not wait for any.
func (c *Client) Deposits(ctx context.Context, list *Watchlist, cursor string, limit int) (Page, error) {
	return c.depositsTo(list, Query{Cursor: cursor, Limit: limit}, 0).read(ctx)
}

func (c *Client) depositsTo(list *Watchlist, q Query, wait time.Duration) *listing {
	q.FinalOnly = true
	l := &listing{search: search{Client: c, q: q, wanted: list.lists}, wait: wait}
	l.pageAt = func(ctx context.Context, node string, q Query, wait time.Duration) (Page, error) {
		size := len(list.all())
		first, err := c.depositsAt(ctx, node, list, q, l.known, wait)
		if err != nil || size == len(list.all()) {
			return first, err
		}
		// The page may have passed a deposit to a new address, so it is read again. An address that is added
		// during this second reading is paid only after all that the first one passed, so the page ends there.
		page, err := c.depositsAt(ctx, node, list, q, l.known, 0)
		if q.isBefore(first.Next, page.Next) {
			page.Next, page.More = first.Next, true
		}
		return q.merge(page, nil), err
	}
	return l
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

func isUnpaid(o Outcome) bool { return !o.Receipt.Status.Paid() }
