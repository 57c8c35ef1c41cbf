package archive

import (
	"math"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/payments/archive/places"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/tx"
)

// FirstFor returns the first archived payment that matches a query, or nil.
func (a *Archive) FirstFor(q history.OrderQuery) (*api.AccountPayment, error) {
	r, name := reading{Archive: a}, history.OrderName(q.Payer, q.Key)
	found, err := r.search(places.Search{Key: byOrder.key(name[:]), Until: everyPlace, Limit: math.MaxInt})
	if err != nil {
		return nil, err
	}
	for _, place := range found {
		row, err := r.payment(place)
		if err == nil && q.MayBeDecidedBy(&row.Payment) {
			var t *tx.Signed
			if t, err = r.transaction(&row); err == nil {
				row.Payment = t.AsOrder()
			}
		}
		if err != nil || q.Matches(&row.Payment, row.Receipt.Time) {
			return &row, err
		}
	}
	if len(r.unindexed) > 0 {
		return nil, errUnindexed
	}
	return nil, nil
}

// Deciding returns the payment that decides an order, or nil. covered says that no older one can be missing.
func (j Joined) Deciding(q history.OrderQuery) (deciding *api.AccountPayment, covered bool, err error) {
	// Recent history is read first. The archive then has all that it has lost meanwhile.
	deciding, err = q.Deciding(j.Recent.FirstFor)
	if covered = j.Recent.Covers(q.Since); err != nil || covered || j.Past == nil {
		return deciding, covered, err
	}
	covered = j.reachesBack(q.Since) // now, since the search misses what is filled in behind it
	deciding, err = q.Deciding(func(q history.OrderQuery) (*api.AccountPayment, error) {
		recent, err := j.Recent.FirstFor(q)
		if err != nil {
			return nil, err
		}
		if old, err := j.Past.FirstFor(q); old != nil || err != nil {
			return old, err
		}
		return recent, nil
	})
	return deciding, covered && j.reachesBack(q.Since), err
}

// reachesBack reports that the archive leads into recent history from before a Unix second.
func (j Joined) reachesBack(second uint64) bool {
	span, unbroken := j.leadingTo(j.Recent.Chain().FirstHeight)
	return unbroken && (span.After.Height == 0 || span.AfterTip.Time.Seconds() < second)
}
