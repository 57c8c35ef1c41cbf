package check

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"harbor.example/kestrel/internal/lab/load"
)

// Seconds is a wait. An infinite one is null in JSON.
type Seconds float64

// Forever is the wait of a payment that never paid.
var Forever = Seconds(math.Inf(1))

func seconds(d time.Duration) Seconds { return Seconds(d.Seconds()) }

// between is the wait from one time to another, which may be load.Never.
func between(from, to time.Duration) Seconds {
	if to == load.Never {
		return Forever
	}
	return seconds(max(to-from, 0))
}

// MarshalJSON writes whole milliseconds.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if s == Forever {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(s), 'f', 3, 64), nil
}

func (s Seconds) String() string {
	if s == Forever {
		return "forever"
	}
	return fmt.Sprintf("%.2fs", float64(s))
}

// Spread sums up a group of waits. With no payments, all are 0.
type Spread struct {
	Payments int     `json:"payments"`
	P50      Seconds `json:"p50_s"`
	P99      Seconds `json:"p99_s"`
	Max      Seconds `json:"max_s"`
}

func (s Spread) String() string {
	return fmt.Sprintf("p50 %s  p99 %s  longest %s  (%d payments)", s.P50, s.P99, s.Max, s.Payments)
}

// waits are counted by the nearest millisecond, since there can be a hundred million.
type waits struct {
	byMillisecond []uint32
	// all counts the infinite ones too.
	all int
}

func (w *waits) add(wait Seconds) {
	w.all++
	if wait == Forever {
		return
	}
	ms := int(wait*1000 + 0.5)
	w.grow(ms + 1)
	w.byMillisecond[ms]++
}

func (w *waits) merge(other *waits) {
	w.all += other.all
	w.grow(len(other.byMillisecond))
	for ms, count := range other.byMillisecond {
		w.byMillisecond[ms] += count
	}
}

func (w *waits) grow(length int) {
	if short := length - len(w.byMillisecond); short > 0 {
		w.byMillisecond = append(w.byMillisecond, make([]uint32, short)...)
	}
}

// over counts the waits that were longer than a limit.
func (w *waits) over(limit time.Duration) int {
	late := w.all
	for _, count := range w.byMillisecond[:min(len(w.byMillisecond), int(limit.Milliseconds())+1)] {
		late -= int(count)
	}
	return late
}

// spread uses nearest ranks, so each figure is a wait that some payment had.
func (w *waits) spread() Spread {
	if w.all == 0 {
		return Spread{}
	}
	rank := func(percent int) Seconds {
		left := (w.all*percent + 99) / 100
		for ms, count := range w.byMillisecond {
			left -= int(count)
			if left <= 0 {
				return Seconds(ms) / 1000
			}
		}
		return Forever
	}
	return Spread{w.all, rank(50), rank(99), rank(100)}
}

// known is when a client could rely on a block: when it was announced, unless receipts asked for by ID disagreed.
func known(b *load.Block) time.Duration {
	if b.Probe != nil && b.Probe.Late > 0 {
		return max(b.Known, b.Probe.Agreed)
	}
	return b.Known
}

// paidAt returns the earliest time, by when, at which each payment paid in a block that keep accepts.
func paidAt(r *load.Record, keep func(*load.Block) bool, when func(*load.Block) time.Duration) []time.Duration {
	times := slices.Repeat([]time.Duration{load.Never}, r.Sent)
	var block *load.Block
	var at time.Duration
	eachPayment(r, keep, func(b *load.Block, number uint32, paid bool) {
		if b != block {
			block, at = b, when(b)
		}
		if paid && number&load.Respent == 0 {
			times[number] = min(times[number], at)
		}
	})
	return times
}

// eachValid visits the payments that could pay.
func eachValid(r *load.Record, visit func(i int, due time.Duration, phase int)) {
	for i := range r.Sent {
		if !r.Plan.Overdraft(i) {
			due, phase := r.Plan.Due(i)
			visit(i, due, phase)
		}
	}
}
