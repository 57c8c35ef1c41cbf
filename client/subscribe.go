package client

import (
	"context"
	"errors"
	"fmt"
	"math"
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
// Every payment is proven. No one node can leave any out, unless Config.Witnesses is 1.
func (c *Client) Subscribe(ctx context.Context, list *Watchlist, cursor string, take func(Page) error) error {
	if err := checkCursor(cursor); err != nil {
		return err
	}
	for s := (subscription{c, list, slices.Clone(c.nodes.URLs)}); ; {
		var page Page
		err := nodes.Retry(ctx, func() (err error) {
			page, err = s.next(ctx, cursor)
			return err
		})
		if err == nil && page.Next != cursor {
			cursor, err = page.Next, take(page)
		}
		if err != nil {
			return err
		}
	}
}

type subscription struct {
	*Client
	list *Watchlist
	// seconds are the nodes in the order in which they are asked to bear a page out. One that fails goes last.
	seconds []string
}

func (s *subscription) next(ctx context.Context, cursor string) (Page, error) {
	page, err := s.deposits(ctx, s.list, Query{Cursor: cursor}, s.nodes.Patience)
	switch {
	case err != nil || page.Next == cursor:
		return page, err
	case cursor == "" && page.FromHeight > 1:
		return page, fmt.Errorf("%w: %w", nodes.ErrRefused, api.Refuse(api.CodeGone, "the nodes keep no payments from before block %d; "+
			"name an archive, or begin at a FinalCursor from before the addresses were given out", page.FromHeight))
	case s.joinWitnesses(ctx, cursor, &page):
		return page, nil
	}
	// Only the batches can bear out a node that is alone in having the span.
	err = s.ScanDeposits(ctx, s.list, cursor, page.Next, func(batch Page) error {
		page.Outcomes = append(page.Outcomes, batch.Outcomes...)
		return nil
	})
	if err != nil {
		s.nodes.PassOver([]string{page.url})
		return page, nodes.Plain(err)
	}
	end, _ := api.ParseCursor(page.Next)
	end.Index = math.MaxUint32 // the scan has all of that batch
	page.Next = end.String()
	page.keep(cursor, page.Next)
	return page, nil
}

// joinWitnesses adds other nodes' lists to a page, which then ends where the shortest does. It reports whether there were enough.
func (s *subscription) joinWitnesses(ctx context.Context, cursor string, page *Page) bool {
	heard := []string{page.url}
	for _, node := range slices.Clone(s.seconds) {
		if node == page.url || s.nodes.Count(heard) >= s.nodes.Witnesses {
			continue
		}
		other, err := s.depositsAt(ctx, node, s.list, Query{Cursor: cursor, FinalOnly: true}, nodes.Floor{}, s.nodes.Grace())
		if err != nil || other.Next == cursor || (cursor == "" && other.FromHeight > 1) {
			s.seconds = append(slices.DeleteFunc(s.seconds, func(url string) bool { return url == node }), node)
			continue
		}
		heard, page.Outcomes = append(heard, node), append(page.Outcomes, other.Outcomes...)
		page.keep(cursor, other.Next)
	}
	return s.nodes.Count(heard) >= s.nodes.Witnesses
}

// keep leaves a page with each payment between two cursors once, and in order.
func (p *Page) keep(after, through string) {
	first, started := api.ParseCursor(after)
	last, _ := api.ParseCursor(p.Next)
	if end, _ := api.ParseCursor(through); end.Compare(last) < 0 {
		last, p.Next, p.More = end, through, true
	}
	p.Outcomes = slices.DeleteFunc(p.Outcomes, func(o Outcome) bool { return (started && o.place.Compare(first) <= 0) || o.place.Compare(last) > 0 })
	slices.SortFunc(p.Outcomes, func(a, b Outcome) int { return a.place.Compare(b.place) })
	p.Outcomes = slices.CompactFunc(p.Outcomes, func(a, b Outcome) bool { return a.place == b.place })
}

// Deposits returns one node's page of what Subscribe gives, with up to limit payments. It does not wait for any.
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
		page.keep(q.Cursor, first.Next)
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

func isUnpaid(o Outcome) bool { return !o.Receipt.Status.Paid() }
