package archive

import (
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
)

// A Period runs from Since until just before Until, by the times of batches. Zero leaves that end open.
type Period struct{ Since, Until chain.Time }

// unbroken is a part of history with no gap.
type unbroken interface {
	Payments(history.Query) (api.AccountHistory, error)
	cursorAt(chain.Time, history.Query) (string, error)
	lastBefore(at chain.Time, finalOnly bool) (chain.BatchRef, error)
}

// PaymentsIn is Payments for a period, less those that the account has not asked to see.
// Batches' times never fall, so a period is a stretch of the pages.
func (j Joined) PaymentsIn(p Period, q history.Query) (api.AccountHistory, error) {
	first := j.Chain().FirstHeight
	page, err := j.paymentsIn(p, q)
	if p != (Period{}) && j.Chain().FirstHeight != first {
		return page, history.ErrBusy // the period's ends were found in another history than the page's
	}
	return page, err
}

func (j Joined) paymentsIn(p Period, q history.Query) (page api.AccountHistory, err error) {
	part, err := j.partFor(p, q)
	if err != nil {
		return page, err
	}
	early := func(row api.AccountPayment) bool { return row.Receipt.Time < p.Since }
	late := func(row api.AccountPayment) bool { return p.Until != 0 && row.Receipt.Time >= p.Until }
	start, past := p.Since, late
	if q.NewestFirst {
		start, past = p.Until, early
	}
	if q.Cursor == "" && start != 0 {
		q.Cursor, err = part.cursorAt(start, q)
		if err != nil {
			return page, err
		}
	}
	if page, err = part.Payments(q); err != nil {
		return page, err
	}
	if i := slices.IndexFunc(page.Payments, past); i >= 0 {
		page.Payments, page.More = page.Payments[:i], false
		end := p.Until
		if q.NewestFirst {
			end = p.Since
		}
		next, err := part.lastBefore(end, q.FinalOnly)
		if err != nil {
			return page, err
		}
		page.Next = api.EndOf(next).String()
		if i == 0 && q.Cursor != "" {
			page.Next = q.Cursor // which may already be past the period
		}
	}
	outside := func(row api.AccountPayment) bool { return early(row) || late(row) }
	page.Payments, page.Reverted = slices.DeleteFunc(page.Payments, outside), slices.DeleteFunc(page.Reverted, outside)
	page.Payments = slices.DeleteFunc(page.Payments, q.Party().Hides)
	return page, nil
}

// cursorAt returns where a page starts. A page that starts at the newest payment needs no cursor.
func (j Joined) cursorAt(at chain.Time, q history.Query) (string, error) {
	if q.NewestFirst && at > j.Recent.Chain().Time {
		return "", nil
	}
	last, err := j.lastBefore(at, q.FinalOnly)
	return api.EndOf(last).String(), err
}

func (j Joined) lastBefore(at chain.Time, finalOnly bool) (chain.BatchRef, error) {
	last, found := j.Recent.LastBefore(at, finalOnly)
	if span, ok := j.leadingTo(j.Recent.Chain().FirstHeight); ok && !found {
		return j.Past.LastBefore(span, at)
	}
	return last, nil
}
