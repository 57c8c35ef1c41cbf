package archive

import (
	"fmt"
	"sort"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive/places"
	"harbor.example/kestrel/internal/payments/history"
)

// Payments returns a page of an account's payments in one span.
func (a *Archive) Payments(span Span, q history.Query) (api.AccountHistory, error) {
	// The page lies strictly between these.
	after, before := api.EndOf(span.After.Tip), api.EndOf(span.Through.Tip)
	start, end := &after, &before
	if q.NewestFirst {
		start, end = end, start
	}
	if q.Cursor != "" {
		given, err := a.parseCursor(span, q.Cursor)
		if err != nil {
			return api.AccountHistory{}, err
		}
		*start = given
	}
	r, from, until := reading{Archive: a}, placeOf(after.Seq, after.Index)+1, placeOf(before.Seq, before.Index)
	var found []uint64
	for _, k := range []kind{bySender, byPayee} {
		if k == byPayee && q.SentOnly {
			continue
		}
		some, err := r.search(places.Search{Key: k.key(q.Account[:]), From: from, Until: until, Limit: q.Limit + 1, Backward: q.NewestFirst})
		if err != nil {
			return api.AccountHistory{}, err
		}
		found = append(found, some...)
	}
	page := api.AccountHistory{Payments: []api.AccountPayment{}, More: len(found) > q.Limit, FromHeight: span.After.Height + 1}
	found = places.First(found, q.Limit, q.NewestFirst)
	if page.More && q.NewestFirst {
		from = found[len(found)-1]
	} else if page.More {
		until = found[len(found)-1]
	}
	if r.unindexed.overlap(from, until) {
		return api.AccountHistory{}, errUnindexed
	}
	last := *start
	for _, place := range found {
		row, err := r.payment(place)
		if err != nil {
			return api.AccountHistory{}, err
		}
		here := api.CursorAt(chain.BatchRef{ID: r.id, Seq: r.batch.Header.Seq}, row.Receipt.Index)
		if here != last && history.Lists(q.Account, &row.Payment) {
			page.Payments = append(page.Payments, row)
		}
		last = here
	}
	page.Next = end.String()
	if page.More {
		page.Next = last.String()
	}
	return page, nil
}

func (a *Archive) parseCursor(span Span, text string) (api.Cursor, error) {
	c, ok := api.ParseCursor(text)
	switch {
	case !ok:
		return c, history.ErrBadCursor
	case c.Compare(api.EndOf(span.After.Tip)) < 0:
		return c, fmt.Errorf("%w: it keeps blocks from height %d, and the cursor is older", history.ErrGone, span.After.Height+1)
	case c.Seq <= span.Through.Tip.Seq:
		header, err := a.batchHeader(span, c.Seq)
		if err != nil || api.CursorAt(header.Ref(), c.Index) == c {
			return c, err
		}
	}
	return c, fmt.Errorf("%w: a reset discarded the cursor's batch", history.ErrGone)
}

// batchHeader takes a seq in a span, or the one before it.
func (a *Archive) batchHeader(span Span, seq uint64) (chain.BatchHeader, error) {
	if seq == span.AfterTip.Seq {
		return span.AfterTip, nil
	}
	row, err := readRow[batchRow](&a.batches, seq)
	return row.Header, err
}

// LastBefore returns the last batch that is dated before a time, among a span's and the one before it. If none is, it returns that one.
func (a *Archive) LastBefore(span Span, at chain.Time) (chain.BatchRef, error) {
	var failure error
	earlier := sort.Search(int(span.Through.Tip.Seq-span.AfterTip.Seq), func(i int) bool {
		header, err := a.batchHeader(span, span.AfterTip.Seq+1+uint64(i))
		if err != nil {
			failure = err
		}
		return header.Time >= at
	})
	if failure != nil {
		return chain.BatchRef{}, failure
	}
	header, err := a.batchHeader(span, span.AfterTip.Seq+uint64(earlier))
	return header.Ref(), err
}
