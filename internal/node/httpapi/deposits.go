package httpapi

import (
	"errors"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
)

// One page goes through at most so many batches, and begins no batch after so many payments.
const scannedBatches, scannedPayments = 1024, 1 << 21

// getDeposits answers as soon as it has a payment, or more to go through, or else when the wait is over.
func (s *server) getDeposits(c *call) error {
	limit, err := c.count("limit", defaultPage, maxPage)
	if err != nil {
		return err
	}
	wait, err := parseTimeout(c.query("timeout"))
	if err != nil {
		return err
	}
	hold, err := s.waiters.Take(c.client, 1)
	if err != nil {
		return err
	}
	defer hold.Release()
	list, err := s.watchlists.find(c.r.PathValue("id"))
	if err != nil {
		return err
	}
	var page api.AccountHistory
	for cursor, end := c.query("cursor"), time.Now().Add(wait); ; cursor = page.Next {
		err := s.whenSteady(c, func() (err error) {
			if page, err = s.deposits(c, list, cursor, limit); errors.Is(err, store.ErrNotFound) {
				return history.ErrBusy // a batch has just been pruned
			}
			return err
		})
		if err != nil {
			return err
		} else if len(page.Payments) > 0 || page.More || c.seen.CutOff || !time.Now().Before(end) {
			return c.answer(func() (any, error) { return page, nil })
		}
		select {
		case <-c.seen.Changed:
		case <-time.After(time.Until(end)):
		case <-s.stopping:
			return errStopping
		case <-c.r.Context().Done():
			return c.r.Context().Err()
		}
	}
}

// deposits returns the final payments that have paid a list's addresses since a cursor.
func (s *server) deposits(c *call, list *watchlist, cursor string, limit int) (page api.AccountHistory, err error) {
	var stretch history.Stretch
	if err := c.work(func() error { stretch, err = s.past.FinalAfter(cursor, scannedBatches); return err }); err != nil {
		return page, err
	}
	page = api.AccountHistory{Payments: []api.AccountPayment{}, Next: stretch.After.String(), More: true, FromHeight: s.summary().FirstHeight}
	scanned := 0
	for _, batch := range stretch.Batches {
		if scanned >= scannedPayments {
			return page, nil
		}
		payees, err := cached(s, c, batch.ID, asPayees, payeesOf)
		if err != nil {
			return page, err
		}
		from := 0
		if batch.Seq == stretch.After.Seq {
			from = int(stretch.After.Index) + 1
		}
		err = c.work(func() error {
			for _, index := range list.matches(payees, from, limit-len(page.Payments)) {
				payment, err := s.past.PaymentAt(batch, index)
				if err != nil {
					return err
				}
				page.Payments, page.Next = append(page.Payments, payment), api.CursorAt(batch, index).String()
			}
			return nil
		})
		if err != nil || len(page.Payments) == limit {
			return page, err
		}
		scanned, page.Next = scanned+len(payees), api.EndOf(batch).String()
	}
	page.More = stretch.More
	return page, nil
}

// payeesOf leaves a zero for each entry that paid nobody. All subscribers share it, so the batch is read once.
func payeesOf(b *chain.Batch) (payees []tag, size int) {
	payees = make([]tag, b.Len())
	for i := range payees {
		if p := b.Payment(i); b.Paid(i) && p.Kind().Credits() {
			payees[i] = tagOf(p.To)
		}
	}
	return payees, 8 * len(payees)
}
