package anchor

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// An Outflow holds the sums of the last hour's claims, by the minute, oldest first.
type Outflow []MinuteOut

// A MinuteOut is the sum of one minute's claims. It counts against the cap until an hour after that minute's end.
type MinuteOut struct {
	Until  chain.Time `json:"until"`
	Amount uint64     `json:"amount"`
}

func (o Outflow) counting(now chain.Time) Outflow {
	for len(o) > 0 && o[0].Until <= now {
		o = o[1:]
	}
	return o
}

// With returns a copy with one more claim. One that is dated before an earlier one counts for as long as that.
func (o Outflow) With(amount uint64, at chain.Time) Outflow {
	const minute = chain.Time(time.Minute / time.Millisecond)
	o, until := slices.Clone(o.counting(at)), (at - at%minute).Add(time.Hour+time.Minute)
	if len(o) == 0 || o[len(o)-1].Until < until {
		o = append(o, MinuteOut{Until: until})
	}
	o[len(o)-1].Amount += amount
	return o
}

// Room returns how much more a cap lets out now.
func (o Outflow) Room(limit uint64, now chain.Time) uint64 {
	for _, minute := range o.counting(now) {
		limit -= min(limit, minute.Amount)
	}
	return limit
}

// Reopens returns when a cap that has no room will have some, or 0 if only a change of rules can make any.
func (o Outflow) Reopens(limit uint64) chain.Time {
	for _, minute := range o {
		if o.Room(limit, minute.Until) > 0 {
			return minute.Until
		}
	}
	return 0
}
