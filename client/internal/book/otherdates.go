package book

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// An order's key hides its date, so a book can only try likely ones: the latest that orders were signed from, and the last midnights.
const (
	datesTried = 1024
	daysTried  = 62
	daySeconds = 24 * 60 * 60
)

// CheckUndated refuses a new order with no date, if the ledger has paid its ID with one.
func (b *Book) CheckUndated(e *Entry, s Sight) error {
	if e.Placed != 0 || e.State != Recorded || len(b.sinces) == 0 {
		return nil
	}
	slices.Sort(b.sinces)
	b.sinces = slices.Compact(b.sinces)
	b.sinces = b.sinces[max(len(b.sinces)-datesTried, 0):]
	dates := slices.Clone(b.sinces)
	for day := range min(daysTried, s.Second/daySeconds) {
		dates = append(dates, (s.Second/daySeconds-day)*daySeconds)
	}
	for _, date := range dates {
		if r, found := b.First(chain.Order{Payer: b.Payer, ID: e.Key, Placed: date}.Key(), date); found && r.Outcome == chain.OrderPaid {
			return (&Entry{Key: e.Key, Placed: date}).DiffersFrom(e)
		}
	}
	return nil
}
