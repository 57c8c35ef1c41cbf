package book

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
)

// An order's key hides its date and its spelling, so a wallet can only try likely ones.
const (
	// SincesTried is for how many of a key's latest orders that is done.
	SincesTried = 256
	daysTried   = 62
	widestTried = 64
	daySeconds  = 24 * 60 * 60
)

var lifeSeconds = uint64(chain.OrderLife.Seconds())

// Aliases returns a single order under the other dates and paddings that it is likely to have been
// paid by. sinces are those of recent payments, which the book may lack. A dated order needs no others.
func (b *Book) Aliases(e *Entry, sinces []uint64, now uint64) (aliases []chain.Order) {
	var dates []uint64
	if e.Placed == 0 {
		dates = b.likelyDates(sinces, now)
	} else {
		dates = append(nearDates(e.Placed, sinces), 0)
	}
	plain := Plain(e.Key)
	for _, id := range slices.Compact([]string{plain, e.Key, norm.NFD.String(plain)}) {
		for _, date := range dates {
			aliases = append(aliases, chain.Order{Payer: b.Payer, ID: id, Placed: date})
		}
	}
	for _, id := range paddings(plain) {
		if id != e.Key && b.orders[id] == nil {
			aliases = append(aliases, chain.Order{Payer: b.Payer, ID: id, Placed: e.Placed})
		}
	}
	return aliases
}

// nearDates returns those that fresh orders may have had. One that is further off may be that of a debt which recurs.
func nearDates(placed uint64, sinces []uint64) (dates []uint64) {
	last := min(placed+lifeSeconds, slices.Max(sinces))
	for date := max(placed, slices.Min(sinces), lifeSeconds+1) - lifeSeconds; date <= last; date++ {
		if date != placed {
			dates = append(dates, date)
		}
	}
	return dates
}

// likelyDates returns those of the latest fresh orders, and the last midnights.
// A fresh order is signed from its date, unless the key's conversion bars that.
func (b *Book) likelyDates(sinces []uint64, now uint64) []uint64 {
	slices.Sort(b.sinces)
	b.sinces = slices.Compact(b.sinces)
	b.sinces = b.sinces[max(len(b.sinces)-SincesTried, 0):]
	dates := slices.Concat(b.sinces, sinces)
	if len(dates) == 0 {
		return nil
	}
	if conversion, found := b.First(chain.ConversionKey, 0); found {
		for date := max(slices.Min(dates), lifeSeconds+1) - lifeSeconds; date <= conversion.Since; date++ {
			dates = append(dates, date)
		}
	}
	for day := range min(daysTried, now/daySeconds) {
		dates = append(dates, (now/daySeconds-day)*daySeconds)
	}
	return dates
}

// paddings are those that typing, pasting and columns of a fixed width leave.
func paddings(plain string) (padded []string) {
	ends := []string{"", " ", "  ", "\u00a0"}
	for _, before := range ends {
		for _, after := range ends {
			padded = append(padded, before+plain+after)
		}
	}
	for spaces := 3; len([]rune(plain))+spaces <= widestTried; spaces++ {
		padded = append(padded, plain+strings.Repeat(" ", spaces))
	}
	return padded[1:]
}

// PaidAs is the refusal of an order that has paid under an alias.
func (e *Entry) PaidAs(alias chain.Order) error {
	return cmp.Or((&Entry{Key: alias.ID, Placed: alias.Placed}).DiffersFrom(e),
		fmt.Errorf("%w: the ledger has it as %+q, so give it with that padding", ErrKeyReused, alias.ID))
}
