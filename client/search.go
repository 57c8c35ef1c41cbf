package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/keys"
)

// A search makes a page whole with no second node. Only anchored blocks can do that.
type search struct {
	*Client
	q      Query
	wanted sieve
	known  nodes.Floor
}

// awaitAnchored returns the end of what is final, once that covers a page. A last page is stretched to the true end of its list.
func (s *search) awaitAnchored(ctx context.Context, page *Page) (final string, err error) {
	err = nodes.Retry(ctx, func() (err error) {
		if final, err = s.FinalCursor(ctx); err != nil {
			return err
		}
		end := placeOf(final)
		if placeOf(s.q.Cursor).Compare(end) > 0 || slices.ContainsFunc(page.Outcomes, func(o Outcome) bool { return o.place.Compare(end) > 0 }) {
			return errors.New("the page's blocks are not anchored yet")
		}
		return nil
	})
	switch {
	case !s.q.NewestFirst && (!page.More || s.q.isBefore(final, page.Next)):
		page.Next = final
	case s.q.NewestFirst && !page.More && page.FromHeight <= 1:
		page.Next = s.start()
	}
	return final, err
}

// fill ends a period's last page at its last row, since a later period may go on from that cursor.
func (s *search) fill(page Page, rows []Outcome) Page {
	if page = s.q.merge(page, rows); s.q.Until == 0 || s.q.NewestFirst || page.More {
		return page
	}
	page.Next = cmp.Or(s.q.Cursor, s.start())
	if len(page.Outcomes) > 0 {
		page.Next = page.Outcomes[len(page.Outcomes)-1].Cursor()
	}
	return page
}

func (s *search) start() string { return api.EndOf(s.nodes.Genesis.Header().Tip).String() }

// byBatches costs as much as the whole chain's payments in the page's span.
func (s *search) byBatches(ctx context.Context, page Page) (Page, error) {
	final, err := s.awaitAnchored(ctx, &page)
	if err != nil {
		return page, err
	}
	after, through := s.q.Cursor, page.Next
	if s.q.NewestFirst {
		after, through = page.Next, cmp.Or(s.q.Cursor, final)
	} else if after == "" && page.FromHeight > 1 { // a list with no rows ends where the node's history starts
		empty, err := s.historyAt(ctx, page.url, Query{Account: keys.Generate().Public(), NewestFirst: true}, s.known, s.rows)
		if err != nil {
			return page, err
		}
		after, page.FromHeight = empty.Next, max(page.FromHeight, empty.FromHeight)
	}
	var rows []Outcome
	progressed := time.Now()
	gaveUp := nodes.Retry(ctx, func() error {
		err = s.scan(ctx, s.wanted, s.q.period(), after, through, func(batch Page) error {
			rows, through, progressed = append(rows, batch.Outcomes...), batch.Next, time.Now()
			return nil
		})
		if time.Since(progressed) > s.nodes.Absence() {
			return nil
		}
		return nodes.Plain(err) // the node may be just behind the anchor
	})
	return s.fill(page, rows), cmp.Or(gaveUp, err)
}

// byTotals costs as much as the account's own payments, which must add up to its proven balance and nonce. If they don't, it leaves the page to the batches.
func (s *search) byTotals(ctx context.Context, page Page) (Page, error) {
	_, err := s.awaitAnchored(ctx, &page)
	if err != nil {
		return page, err
	}
	statement, err := s.Statement(ctx, s.q.Account, 0, math.MaxInt64)
	if err != nil {
		<-ctx.Done()
		return page, context.Cause(ctx)
	}
	var rows []Outcome
	for _, line := range statement.Lines {
		if s.q.wants(line.Payment) && s.q.period().has(line.Receipt.Time) {
			rows = append(rows, line.Outcome)
		}
	}
	return s.fill(page, rows), nil
}
