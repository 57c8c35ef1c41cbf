package archive

import (
	"errors"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
)

// FinalAfter is recent history's, but begins in the archive if the cursor does.
func (j Joined) FinalAfter(cursor string, most uint64) (history.Stretch, error) {
	part, err := j.partFor(Period{}, history.Query{Cursor: cursor})
	if err != nil {
		return history.Stretch{}, err
	} else if early, ok := part.(beforeGap); ok {
		return j.Past.stretch(early.span, cursor, most)
	}
	s, err := j.Recent.FinalAfter(cursor, most)
	if span, ok := j.leadingTo(j.Recent.Chain().FirstHeight); ok && (cursor == "" || errors.Is(err, history.ErrGone)) {
		return j.Past.stretch(span, cursor, most)
	} else if ok {
		s.FromHeight = span.After.Height + 1
	}
	return s, err
}

func (a *Archive) stretch(span Span, cursor string, most uint64) (s history.Stretch, err error) {
	s = history.Stretch{After: api.EndOf(span.After.Tip), More: true, FromHeight: span.After.Height + 1}
	if cursor != "" {
		s.After, err = a.parseCursor(span, cursor)
		if err != nil {
			return s, err
		}
	}
	passed := s.After.Passed()
	rows, err := readRows[batchRow](&a.batches, passed+1, int(min(most, span.Through.Tip.Seq-passed)))
	for i := range rows {
		s.Batches = append(s.Batches, rows[i].Header.Ref())
	}
	return s, err
}

// PaymentAt returns a payment of a batch that FinalAfter gave.
func (j Joined) PaymentAt(ref chain.BatchRef, index uint32) (api.AccountPayment, error) {
	payment, err := j.Recent.PaymentAt(ref, index)
	return OrArchived(j.Past, payment, err, func() (api.AccountPayment, error) {
		if _, err := j.Past.batchByID(ref.ID); err != nil {
			return payment, err
		}
		return (&reading{Archive: j.Past}).payment(placeOf(ref.Seq, index))
	})
}

// Entries returns the header of a batch that FinalAfter gave, and at most so many of its entries that follow a cursor.
func (a *Archive) Entries(ref chain.BatchRef, after api.Cursor, most int) (chain.BatchHeader, []byte, error) {
	if !slices.ContainsFunc(a.Spans(), func(s Span) bool { return ref.Seq > s.After.Tip.Seq && ref.Seq <= s.Through.Tip.Seq }) {
		return chain.BatchHeader{}, nil, history.ErrUnknown
	}
	row, err := readRow[batchRow](&a.batches, ref.Seq)
	if err != nil {
		return row.Header, nil, err
	} else if row.Header.Ref() != ref {
		return row.Header, nil, history.ErrUnknown
	}
	first := after.FirstIn(&row.Header)
	count := min(most, int(row.Header.Count)-first)
	if count == 0 {
		return row.Header, nil, nil
	}
	entries, err := a.payments.Read(row.Payments+uint64(first), count)
	return row.Header, entries, err
}
