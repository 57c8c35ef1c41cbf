package httpapi

import (
	"cmp"
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
)

// One page goes through at most so many batches, and begins no batch after so many payments.
const scannedBatches, scannedPayments = 1024, 1 << 21

// getDeposits answers as soon as it has a payment, or more to go through, or else when the wait is over.
func (rd *reader) getDeposits(c *call) error {
	limit, err := c.count("limit", defaultPage, maxPage)
	if err != nil {
		return err
	}
	wait, err := parseTimeout(c.query("timeout"))
	if err != nil {
		return err
	}
	list, err := rd.watchlists.open(c.r.PathValue("id"))
	if err != nil {
		return err
	}
	defer rd.watchlists.close(list)
	w := &depositWatch{reader: rd, list: list, limit: limit, waits: wait > 0, page: api.AccountHistory{Next: rd.cursorOf(c)}}
	if err := rd.pursue(c, w, wait); err != nil {
		return err
	}
	return c.answer(func() (any, error) { return w.page, nil })
}

// A depositWatch is an inquiry for the next page of a watchlist.
type depositWatch struct {
	*reader
	list  *watchlist
	limit int
	waits bool
	// page is what all its looks have found. Each goes on where the last ended.
	page api.AccountHistory
}

func (w *depositWatch) look(c *call) (bool, error) {
	if len(w.page.Payments) > 0 || w.page.More {
		return true, nil // a reset came into the last look, which changes nothing that is final
	}
	page, err := w.deposits(c, w.list, w.page.Next, w.limit)
	if errors.Is(err, store.ErrNotFound) {
		return false, history.ErrBusy // a batch has just been pruned
	} else if err != nil {
		return false, err
	}
	// An archive may have filled in older blocks since the first look, and the page has none of those.
	page.FromHeight = cmp.Or(w.page.FromHeight, page.FromHeight)
	w.page = page
	return len(page.Payments) > 0 || page.More || !w.waits, nil
}

func (w *depositWatch) glance(seen, now *history.Chain) news {
	if now.FinalHeight != seen.FinalHeight {
		return worthALook
	}
	return noNews
}

// deposits returns the final payments that have paid a list's addresses since a cursor.
func (rd *reader) deposits(c *call, list *watchlist, cursor string, limit int) (page api.AccountHistory, err error) {
	var stretch history.Stretch
	if err := c.work(func() error { stretch, err = rd.past.FinalAfter(cursor, scannedBatches); return err }); err != nil {
		return page, err
	}
	page = api.AccountHistory{Payments: []api.AccountPayment{}, Next: stretch.After.String(), More: true, FromHeight: stretch.FromHeight}
	scanned := 0
	for _, batch := range stretch.Batches {
		if scanned >= scannedPayments {
			return page, nil
		}
		payees, err := cached(rd.backend, rd.encodings, c, batch.ID, asPayees, payeesOf)
		if err != nil {
			return page, err
		}
		from := 0
		if batch.Seq == stretch.After.Seq {
			from = int(stretch.After.Index) + 1
		}
		err = c.work(func() error {
			indexes, err := list.matches(payees, from, limit-len(page.Payments))
			for _, index := range indexes {
				payment, err := rd.past.PaymentAt(batch, index)
				if errors.Is(err, history.ErrGone) {
					return history.ErrBusy // it has just been pruned
				} else if err != nil {
					return err
				}
				page.Payments, page.Next = append(page.Payments, payment), api.CursorAt(batch, index).String()
			}
			return err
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
