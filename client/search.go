package client

import (
	"cmp"
	"context"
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

// reachEnd returns the end of what is final. It gives a page a cursor that rests on no node's word, and stretches a last page to the true end of its list.
func (s *search) reachEnd(ctx context.Context, page *Page) (final string, err error) {
	err = nodes.Retry(ctx, func() error {
		terms, err := s.trust.FreshTerms(ctx, 0)
		if err == nil {
			s.trust.NoteProven(&terms.Checkpoint, true)
			final = api.EndOf(terms.Checkpoint.Tip).String()
		}
		return nodes.Plain(err)
	})
	last := s.q.Cursor
	if len(page.Outcomes) > 0 {
		last = page.Outcomes[len(page.Outcomes)-1].Cursor()
	}
	switch {
	case err != nil:
	case page.More && len(page.Outcomes) > 0, !s.q.NewestFirst && s.q.isBefore(final, last):
		page.Next = last
	case s.q.NewestFirst && !page.More && page.FromHeight <= 1:
		page.Next = s.start()
	case s.q.NewestFirst:
	case page.More && s.q.isBefore(page.Next, final):
		block, err := s.trust.FirstBlock(ctx, placeOf(page.Next).Seq)
		if err != nil {
			return final, err
		}
		page.Next = api.EndOf(block.Tip).String()
	default:
		page.Next = final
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
	final, err := s.reachEnd(ctx, &page)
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
	if _, oldest := s.q.reaches(page.More); oldest && page.FromHeight > 1 && placeOf(after).Seq > 0 { // the node has chosen where the scan ends
		block, err := s.trust.FirstBlock(ctx, placeOf(after).Seq)
		if err != nil {
			return page, err
		}
		page.FromHeight = max(page.FromHeight, block.Height+1)
	}
	if placeOf(through).Compare(placeOf(final)) > 0 {
		through = final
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
	page.FromHeight = 1
	if _, err := s.reachEnd(ctx, &page); err != nil {
		return page, err
	}
	account := s.q.Account
	statement, err := s.Each()[page.url].Statement(ctx, account, 0, math.MaxInt64)
	isProven := statement.Closing > 0 || slices.ContainsFunc(statement.Lines, func(l Line) bool { return l.Payment.From == account })
	if err == nil && !isProven { // that an account is missing takes witnesses
		statement, err = s.Statement(ctx, account, 0, math.MaxInt64)
	}
	if err != nil || statement.Opening != 0 || statement.transacts || account.IsExit() || account.IsSource() {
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
