package archive

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
)

// beforeGap is a span that does not lead into recent history.
type beforeGap struct {
	past *Archive
	span Span
	// endsWithin says that the period asked for ends in the span.
	endsWithin bool
}

// partFor returns the span before a gap that holds a query's cursor, or with no cursor the end of its period. Any other query is about the newest part.
func (j Joined) partFor(p Period, q history.Query) (unbroken, error) {
	cursor, hasCursor := api.ParseCursor(q.Cursor)
	if j.Past == nil || (!hasCursor && p.Until == 0) {
		return j, nil
	}
	first := j.Chain().FirstHeight
	for _, span := range j.Past.Spans() {
		toEnd := cursor.Compare(api.EndOf(span.Through.Tip))
		if span.Through.Height+1 >= first || (hasCursor && (cursor.Compare(api.EndOf(span.After.Tip)) < 0 || toEnd > 0)) {
			continue
		}
		last, err := j.Past.batchHeader(span, span.Through.Tip.Seq)
		if err != nil {
			return nil, err
		}
		endsWithin := p.Until != 0 && p.Until <= last.Time
		if (hasCursor && (toEnd < 0 || q.NewestFirst || endsWithin)) || (!hasCursor && endsWithin && p.Until > span.AfterTip.Time) {
			return beforeGap{j.Past, span, endsWithin}, nil
		}
	}
	return j, nil
}

// Payments says that there is more at the gap, so that the next call is refused and nobody takes the list for whole.
func (b beforeGap) Payments(q history.Query) (api.AccountHistory, error) {
	page, err := b.past.Payments(b.span, q)
	page.More = page.More || (!q.NewestFirst && !b.endsWithin)
	return page, err
}

func (b beforeGap) cursorAt(at chain.Time, _ history.Query) (string, error) {
	last, err := b.past.LastBefore(b.span, at)
	return api.EndOf(last).String(), err
}

func (b beforeGap) lastBefore(at chain.Time, _ bool) (chain.BatchRef, error) {
	return b.past.LastBefore(b.span, at)
}
